interlock_add_component(transport
  SOURCES acceptor.cpp connection.cpp hello.cpp input_merger.cpp openssl_scope.cpp peer.cpp
          poller.cpp prober.cpp read_ahead.cpp record_layer.cpp send_queue.cpp session.cpp
          socket.cpp tls_context.cpp tls_stream.cpp transport.cpp
  LIBRARIES interlock_config interlock_posix OpenSSL::SSL PkgConfig::nettle spdlog::spdlog
            Threads::Threads)

interlock_add_test(transport SOURCES byte_ring_test.cpp handshake_test.cpp input_merger_test.cpp
                                     read_ahead_test.cpp record_layer_test.cpp send_queue_test.cpp
                                     transport_test.cpp
                   LIBRARIES interlock_transport)
