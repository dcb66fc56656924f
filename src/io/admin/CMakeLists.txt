# The endpoints inside every node.
interlock_add_component(admin
  SOURCES activity_task.cpp chunks.cpp cluster_query_tasks.cpp holders_task.cpp
          lock_list_task.cpp messages.cpp
          metrics_endpoint.cpp metrics_text.cpp node_exchange.cpp node_inspector.cpp
          operator_endpoint.cpp query_task.cpp terminate_task.cpp split_check.cpp
          queue_heads_task.cpp history/blockage_log.cpp history/blocker_lookup.cpp
          history/deadlock_log.cpp history/history_files.cpp history/history_task.cpp
          history/wait_recorder.cpp history/wait_sampling.cpp history/wait_summary.cpp
          client/record_client.cpp
  LIBRARIES interlock_backends interlock_engine interlock_metrics interlock_transport
            nlohmann_json::nlohmann_json)
set_source_files_properties(node_inspector.cpp PROPERTIES COMPILE_DEFINITIONS
                            INTERLOCK_VERSION="${PROJECT_VERSION}")

# What the operator commands do on their own host.
interlock_add_component(admin_client
  SOURCES client/activity_report.cpp client/blocker_graph.cpp client/blocker_tree.cpp
          client/cluster_client.cpp client/diagnosis.cpp client/formatting.cpp
          client/lockspace_report.cpp client/report_json.cpp
          client/settings_comparison.cpp client/text_table.cpp client/time_parser.cpp
          client/upgrade_checks.cpp client/voter_diagnosis.cpp
  LIBRARIES interlock_admin interlock_disk nlohmann_json::nlohmann_json)

interlock_add_test(admin_client SOURCES client/blocker_tree_test.cpp client/diagnosis_test.cpp
                   client/time_parser_test.cpp client/upgrade_checks_test.cpp history/history_test.cpp
                   LIBRARIES interlock_admin_client)
