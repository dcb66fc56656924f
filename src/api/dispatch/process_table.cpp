#include "dispatch/process_table.hpp"

#include <unistd.h>

#include "base/check.hpp"

namespace interlock::detail {

void ProcessTable::add_client(ClientState& client) {
  Member& member = members_[client.id] = {.client = &client};
  const pid_t process_id = client.is_attached() ? client.process_id : ::getpid();
  join_process(member, process_id != 0 ? Key{process_id} : Key{.client_id = client.id});
}

void ProcessTable::remove_client(const ClientState& client) {
  INTERLOCK_CHECK(!awaited_client_ids_.contains(client.id), "client_id={}", client.id);
  leave_process(members_.extract(client.id).mapped());
}

void ProcessTable::set_token(ClientState& client, std::uint64_t token) {
  if (Member& member = members_.at(client.id); member.process->first.process_id == 0) {
    leave_process(member);
    join_process(member, {.user_id = client.user_id, .token = token});
  }
}

void ProcessTable::join_process(Member& member, const Key& key) {
  member.process = processes_.try_emplace(key).first;
  member.process->second.clients.push_back(member.client);
}

void ProcessTable::leave_process(const Member& member) {
  std::erase(member.process->second.clients, member.client);
  if (member.process->second.clients.empty()) {
    processes_.erase(member.process);
  }
}

void ProcessTable::begin_write(const ClientState& client) {
  members_.at(client.id).write_numbers.insert(++last_write_number_);
}

void ProcessTable::end_write(const ClientState& client, std::uint64_t number) {
  members_.at(client.id).write_numbers.erase(number);
}

void ProcessTable::await_siblings(ClientState& client) {
  for (const ClientState* const sibling : get_process(client).clients) {
    Member& member = members_.at(sibling->id);
    const bool has_unread_write = sibling != &client && !sibling->is_closed &&
                                  member.write_scanner.may_have_unread_write(*sibling);
    if (sibling == &client || (!has_unread_write && member.write_numbers.empty())) {
      continue;
    }
    const CompletedWrite write{&client, WriteBarrier::kSiblingScope,
                               client.write_barrier.get_next_write_number()};
    client.write_barrier.begin_write(write.queue);
    ++client.disk_operation_count;
    has_unread_write ? member.submission_waits.push_back({write, sibling->reader.get_position()})
                     : member.write_waits.push_back({write, {}, last_write_number_});
    awaited_client_ids_.insert(sibling->id);
  }
}

bool ProcessTable::try_end_waits(Member& member,
                                 std::deque<CompletedWrite>& completed_writes) const {
  auto& [client, process, write_numbers, submission_waits, write_waits, write_scanner] = member;
  for (; !submission_waits.empty() &&
         (client->is_closed || client->reader.has_passed(submission_waits.front().position));
       submission_waits.pop_front()) {
    write_waits.push_back({submission_waits.front().write, {}, last_write_number_});
  }
  const std::uint64_t first_number = write_numbers.empty() ? UINT64_MAX : *write_numbers.begin();
  for (; !write_waits.empty() && write_waits.front().last_write_number < first_number;
       write_waits.pop_front()) {
    completed_writes.push_back(write_waits.front().write);
  }
  return submission_waits.empty() && write_waits.empty();
}

}  // namespace interlock::detail
