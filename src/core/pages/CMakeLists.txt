interlock_add_component(pages
  SOURCES page_locks.cpp page_reader.cpp page_sender.cpp page_service.cpp page_store.cpp
  LIBRARIES interlock_requester)
