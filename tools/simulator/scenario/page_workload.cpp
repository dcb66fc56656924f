#include "simulator/scenario/page_workload.hpp"

namespace interlock::simulator {
namespace {

constexpr std::uint32_t kPageSessionQueue = 1;
constexpr int kPageSessionsPerNode = 2;

// A name of node 1 has no witness, so it is frozen while that node is silent or unrecovered.
std::string get_page_name(std::size_t index) {
  return fmt::format("{}page/{}", index % 8 == 2 ? "@1/" : "", index);
}

std::string_view get_page_state_name(PageState state) {
  constexpr std::array kNames{"unknown", "current", "on_disk", "copy_or_disk", "awaits_recovery"};
  return kNames.at(static_cast<std::size_t>(state));
}

}  // namespace

PageWorkload::PageWorkload(CheckedCluster& cluster, Random& random, bool has_recovery_handlers)
    : cluster_(cluster), random_(random), checker_(page_count_, has_recovery_handlers) {
  cluster.add_observer(*this);
}

PageWorkload::Session& PageWorkload::add_session(MemberId member) {
  return sessions_.emplace_back(
      Session{.member = member, .null_locks = std::vector<LockId>(page_count_)});
}

void PageWorkload::handle_epoch_change(NodeId node, const View& view) {
  if (members_.insert(view.members[node]).second) {
    for (int index = 0; index < kPageSessionsPerNode; ++index) {
      finish_operation(add_session(view.members[node]));
    }
  }
}

void PageWorkload::handle_event(NodeId node, const EngineEvent& engine_event) {
  const Event& event = engine_event.event;
  if (event.type == EventType::granted || event.type == EventType::failed) {
    Session& session = *static_cast<Session*>(event.context);
    schedule_step(session, {},
                  std::bind_front(session.handle_outcome, event.type == EventType::granted));
  } else if (event.type == EventType::page_written) {
    cluster_.increment_counter("page", "written");
    checker_.check_written_event(std::bit_cast<std::size_t>(event.context), event.page_version);
  } else if (event.type == EventType::recovery_requested) {
    Session& session = add_session(cluster_.get_member(node));
    const MemberId failed = make_member_id(event.incarnation.node, event.incarnation.number);
    schedule_step(session, random_.draw_duration({}, random_.draw_choice({1ms, 400ms})),
                  [this, &session, failed] { recover_pages(session, failed); });
  }
}

void PageWorkload::schedule_step(const Session& session, Duration delay, Action action) {
  cluster_.get_scheduler().schedule_after(delay, [this, &session, action = std::move(action)] {
    const NodeId node = get_node(session.member);
    if (cluster_.get_member(node) != session.member) {
      return;
    }
    const Engine& engine = cluster_.get_engine(node);
    const bool can_run = cluster_.is_active_member(node) && engine.is_active() &&
                         cluster_.read_clock(node) < engine.get_membership().get_lease_expiry();
    can_run ? action() : schedule_step(session, 10ms, action);
  });
}

void PageWorkload::lock_page(Session& session, Mode mode, bool is_adoption,
                             const PageCallback& handle_page, const Action& handle_failure) {
  const RequestOptions options{
      .no_wait = is_adoption,
      .timeout = random_.draw_choice<Duration>({200us, 3ms, 300ms, 300ms, 300ms})};
  const EventTarget target{&session, kPageSessionQueue};
  const LockId null_lock = session.null_locks[session.page];
  session.handle_outcome = [=, this, &session](bool is_granted) {
    is_granted ? read_page(session, mode, handle_page) : handle_failure();
  };
  const Result<LockId> lock = call_engine(session, [&](Engine& engine) -> Result<LockId> {
    if (null_lock == LockId::none) {
      return engine.request_lock({.name = get_page_name(session.page),
                                  .mode = mode,
                                  .options = options,
                                  .target = target,
                                  .is_adoption = is_adoption});
    }
    const Status status = engine.request_conversion(null_lock, mode, options, target);
    return status.is_ok() ? Result(null_lock) : status;
  });
  if (lock.is_ok()) {
    session.lock = *lock;
  } else {
    schedule_step(session, 1ms, handle_failure);
  }
}

void PageWorkload::read_page(Session& session, Mode mode, const PageCallback& handle_page) {
  const auto finish_read = [this, &session, handle_page](const PageResult& result) {
    cluster_.increment_counter("page", get_page_state_name(result.state));
    schedule_step(session, random_.draw_duration({}, 300us), std::bind_front(handle_page, result));
  };
  const Status status = call_engine(session, [&](Engine& engine) {
    checker_.check_commit_number(session.page, mode, engine.get_commit_number());
    return engine.read_page(session.lock, kNever, finish_read);
  });
  if (!status.is_ok()) {
    throw Violation("page", "read_page failed: {}", status.get_message());
  }
}

void PageWorkload::attach_page(Session& session, const Content& content, bool is_on_disk,
                               const Action& next) {
  const Result<bool> has_locks = call_engine(session, [&](Engine& engine) {
    return engine.attach_page(
        session.lock, {std::as_bytes(std::span(content.bytes)), content.version, is_on_disk},
        {std::bit_cast<void*>(session.page), kPageSessionQueue},
        [this, &session, next] { schedule_step(session, {}, next); });
  });
  if (*has_locks) {
    next();
  }
}

void PageWorkload::write_page(Session& session, const Content& content) {
  checker_.record_disk_write(session.page, content);
  // A confirmation needs no lock, so it may follow later attachments.
  schedule_step(session, random_.draw_duration({}, random_.draw_choice({1us, 5000us})),
                [this, &session, name = get_page_name(session.page), version = content.version] {
                  static_cast<void>(call_engine(session, [&](Engine& engine) {
                    return engine.confirm_page_written(name, version);
                  }));
                });
}

void PageWorkload::unlock_page(Session& session) {
  const bool is_released = random_.draw_chance(release_percent_);
  session.null_locks[session.page] = is_released ? LockId::none : session.lock;
  static_cast<void>(call_engine(session, [&](Engine& engine) {
    return is_released
               ? engine.release_lock(session.lock, {.invalidate_value = random_.draw_chance(3)}, {})
               : engine.request_conversion(session.lock, Mode::NL, {}, {});
  }));
}

void PageWorkload::finish_operation(Session& session) {
  schedule_step(session, random_.draw_duration({}, think_time_),
                [this, &session] { start_operation(session); });
}

void PageWorkload::start_operation(Session& session) {
  session.page = random_.draw_index(page_count_);
  const Mode mode = random_.draw_chance(60) ? Mode::EX : Mode::PR;
  lock_page(session, mode, /*is_adoption=*/false,
            std::bind_front(&PageWorkload::use_page, this, std::ref(session), mode),
            [this, &session] { finish_operation(session); });
}

void PageWorkload::use_page(Session& session, Mode mode, const PageResult& result) {
  const Action finish = [this, &session] {
    unlock_page(session);
    finish_operation(session);
  };
  std::optional<Content> content = checker_.check_read(session.page, result);
  if (!content) {
    return finish();
  }
  // A large step keeps the other traffic from carrying the node's clock past a lost number.
  const CommitNumber number = cluster_.get_engine(get_node(session.member)).get_commit_number() +
                              random_.draw_choice({1, 1, 1000});
  checker_.record_commit_number(session.page, mode, number);
  static_cast<void>(call_engine(
      session, [number](Engine& engine) { return engine.raise_commit_number(number); }));
  const bool is_changed = mode == Mode::EX && !is_checkpointing_ && random_.draw_chance(85);
  if (is_changed) {
    content = checker_.record_change(session.page, session.member, content->version, page_size_);
  }
  const bool is_written = is_checkpointing_ || random_.draw_chance(write_percent_);
  if (is_written) {
    write_page(session, *content);
  }
  if (!is_changed) {
    return finish();
  }
  const Action keep_shared_lock = [this, &session, finish] {
    static_cast<void>(call_engine(session, [&](Engine& engine) {
      return engine.request_conversion(session.lock, Mode::PR, {}, {});
    }));
    schedule_step(session, random_.draw_duration({}, think_time_), finish);
  };
  const Action next = random_.draw_chance(20) ? keep_shared_lock : finish;
  schedule_step(session, random_.draw_duration({}, 300us),
                [=, this, &session] { attach_page(session, *content, is_written, next); });
}

void PageWorkload::recover_pages(Session& session, MemberId failed_member) {
  while (session.page < page_count_ &&
         !checker_.has_unwritten_change(session.page, failed_member)) {
    ++session.page;
  }
  if (session.page == page_count_) {
    static_cast<void>(call_engine(
        session, [&](Engine& engine) { return engine.complete_recovery(failed_member); }));
    return;
  }
  const Action retry = [this, &session, failed_member] {
    schedule_step(session, 2ms, [=, this, &session] { recover_pages(session, failed_member); });
  };
  const Action release = [this, &session, retry] {
    static_cast<void>(call_engine(
        session, [&](Engine& engine) { return engine.release_lock(session.lock, {}, {}); }));
    retry();
  };
  const auto repair_page = [this, &session, release](const PageResult& result) {
    if (result.state == PageState::unknown) {
      return release();
    }
    std::set<MemberId> failed_members;
    for (const Departure& departure :
         cluster_.get_engine(get_node(session.member)).get_membership().get_view().departures) {
      failed_members.insert(departure.member);
    }
    const Content content = checker_.check_recovery(session.page, result, failed_members);
    cluster_.increment_counter("page", "repaired");
    write_page(session, content);
    attach_page(session, content, /*is_on_disk=*/true, release);
  };
  lock_page(session, Mode::EX, /*is_adoption=*/random_.draw_chance(70), repair_page, retry);
}

}  // namespace interlock::simulator
