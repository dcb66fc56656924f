#include "device/uninherited_descriptor.hpp"

#include <pthread.h>

#include <mutex>
#include <vector>

namespace interlock::device {
namespace {

struct DescriptorList {
  std::mutex mutex;  // Held during a fork().
  std::vector<int*> descriptors;
};

DescriptorList& get_descriptor_list();

void close_descriptors_in_child() {
  DescriptorList& list = get_descriptor_list();
  for (int* descriptor : list.descriptors) {
    ::close(std::exchange(*descriptor, -1));
  }
  list.descriptors.clear();
  list.mutex.unlock();
}

// It is never destroyed, since a node may run during exit().
DescriptorList& get_descriptor_list() {
  static auto* const list = new DescriptorList;
  return *list;
}

}  // namespace

UninheritedDescriptor::UninheritedDescriptor(
    const std::function<posix::FileDescriptor()>& open_file) {
  DescriptorList& list = get_descriptor_list();
  [[maybe_unused]] static const int result =
      pthread_atfork([] { get_descriptor_list().mutex.lock(); },
                     [] { get_descriptor_list().mutex.unlock(); }, close_descriptors_in_child);
  const std::lock_guard lock(list.mutex);
  posix::FileDescriptor file = open_file();
  list.descriptors.push_back(&descriptor_);
  descriptor_ = file.release();
}

UninheritedDescriptor::~UninheritedDescriptor() {
  DescriptorList& list = get_descriptor_list();
  const std::lock_guard lock(list.mutex);
  if (std::erase(list.descriptors, &descriptor_) != 0) {
    ::close(descriptor_);
  }
}

}  // namespace interlock::device
