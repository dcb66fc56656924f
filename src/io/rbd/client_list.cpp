#include "rbd/client_list.hpp"

#include <pthread.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <utility>

namespace interlock::rbd {

ClientList& ClientList::get_instance() {
  static auto* const list = new ClientList;
  [[maybe_unused]] static const int result =
      pthread_atfork(nullptr, nullptr, [] { std::construct_at(list); });
  return *list;
}

void ClientList::register_exit_handler() {
  std::atexit([] { get_instance().stop_clients(); });
}

std::uint64_t ClientList::add_client(Client client, MonotonicTime deadline) {
  const auto is_abandoned = [&client](const auto& entry) {
    return entry.second.is_abandoned && entry.second.image_name == client.image_name;
  };
  std::unique_lock lock(mutex_);
  if (!client_removed_.wait_until(lock, deadline,
                                  [&] { return std::ranges::none_of(clients_, is_abandoned); })) {
    throw std::runtime_error(
        "Ceph has still not answered an earlier attempt to open disk.rbd_image");
  }
  if (is_exiting_) {
    throw std::runtime_error("the process is exiting");
  }
  clients_.emplace(++last_id_, std::move(client));
  return last_id_;
}

void ClientList::abandon_client(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = clients_.find(id); entry != clients_.end()) {
    entry->second.is_abandoned = true;
  }
}

void ClientList::remove_client(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  clients_.erase(id);
  client_removed_.notify_all();
}

void ClientList::stop_clients() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_exiting_, true)) {
    return;
  }
  for (const auto& [id, client] : clients_) {
    client.request_stop();
  }
  client_removed_.wait_for(lock, kCloseTimeout, [this] { return clients_.empty(); });
  for (const auto& [id, client] : clients_) {
    client.abort_client();
  }
}

}  // namespace interlock::rbd
