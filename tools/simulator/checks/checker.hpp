// The interface of a check on the history, and the checks.
#pragma once

#include <memory>

#include "simulator/checks/model.hpp"

namespace interlock::simulator {

inline constexpr Duration kMaxRebuildDelay = 10s;

// Every method may throw Violation. Unless noted, the model still shows the state before the
// operation or event.
class Checker {
 public:
  explicit Checker(const Model& model) : model_(model) {}
  virtual ~Checker() = default;

  // The lock already has its new request.
  virtual void handle_request(const Lock& /*lock*/, const Request& /*request*/) {}
  // The request is already marked queued.
  virtual void handle_queued(const Lock& /*lock*/, const Request& /*request*/) {}
  // Precedes handle_grant().
  virtual void handle_token(const Lock& /*lock*/, const Request& /*request*/,
                            FencingToken /*token*/) {}
  virtual void handle_grant(const Lock& /*lock*/, const Request& /*request*/) {}
  // Follows handle_grant().
  virtual void handle_read(const Lock& /*lock*/, const Request& /*request*/,
                           const ValueBlock& /*value*/) {}
  virtual void handle_failure(const Lock& /*lock*/, const Request& /*request*/,
                              StatusCode /*status*/) {}
  // The owner gives up `held_mode`, by a release or a down-conversion.
  virtual void handle_release(const Lock& /*lock*/, Mode /*held_mode*/,
                              bool /*invalidates_value*/) {}
  // Every earlier release, down-conversion and cancel of `lock` was acknowledged.
  virtual void handle_acknowledgement(const Lock& /*lock*/) {}
  // A departed member's lock ends, or is adopted.
  virtual void handle_loss(const Lock& /*lock*/, Mode /*held_mode*/) {}
  virtual void handle_notice(const Lock& /*lock*/, Mode /*blocked_mode*/) {}
  // The model has changed the locks of `resource`, or the state of their owners.
  virtual void handle_change(const Resource& /*resource*/) {}
  // Called periodically, for the promises that bound a time.
  virtual void check_deadlines() {}

 protected:
  const Model& model_;
};

// No two incompatible modes are held at once, and a dead member's locks outlast its lease and its
// recovery.
std::unique_ptr<Checker> make_exclusion_checker(const Model& model);
// No request overtakes one that was reported queued, and none stays queued without a blocker.
std::unique_ptr<Checker> make_order_checker(const Model& model);
// A node's conflicting new requests for a name are served in the order of their submission.
std::unique_ptr<Checker> make_submission_checker(const Model& model);
// Each outcome has its cause, and arrives on time.
std::unique_ptr<Checker> make_outcome_checker(const Model& model);
// A request conflicts or queues only if something could have blocked it.
std::unique_ptr<Checker> make_contention_checker(const Model& model);
// Blocking notices reach every lasting blocker, and nobody else.
std::unique_ptr<Checker> make_notice_checker(const Model& model);
// A valid value block is the latest, and an invalid one has a cause.
std::unique_ptr<Checker> make_value_checker(const Model& model);
// The fencing tokens of a resource rise with each new lock and up-conversion in PW or EX.
std::unique_ptr<Checker> make_token_checker(const Model& model);
// Each victim breaks a real cycle of its own, no avoidable later victim makes it redundant, and no
// cycle lasts 2 s.
std::unique_ptr<Checker> make_deadlock_checker(const Model& model);

// Returns elements[index], and extends `elements` to include it.
template <typename Element>
Element& get_or_create(std::vector<Element>& elements, std::size_t index) {
  elements.resize(std::max(elements.size(), index + 1));
  return elements[index];
}

}  // namespace interlock::simulator
