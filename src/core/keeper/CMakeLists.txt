interlock_add_component(keeper
  SOURCES claim_selector.cpp custody.cpp guard_placer.cpp keeper.cpp change_applier.cpp
          log_queries.cpp
  LIBRARIES interlock_lock_store interlock_membership interlock_requester)
