// Creates the TUN device NAME, and writes each packet back to it after a delay.
// Usage: history_delay_line NAME. Each line of the standard input sets the delay in microseconds.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <deque>
#include <string>

int main(int, char** arguments) {
  using Clock = std::chrono::steady_clock;
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) != 0) {
    return perror("/dev/net/tun"), 2;
  }
  std::deque<std::pair<Clock::time_point, std::string>> packets;
  std::chrono::microseconds delay{};
  for (char buffer[65536];;) {
    pollfd descriptors[] = {{device, POLLIN}, {STDIN_FILENO, POLLIN}};
    poll(descriptors, 2, packets.empty() ? -1 : 1);
    if (descriptors[1].revents) {
      std::string line;
      for (char character = 0; character != '\n'; line += character) {
        if (read(STDIN_FILENO, &character, 1) != 1) {
          return 0;
        }
      }
      delay = std::chrono::microseconds(std::stol(line));
    }
    for (ssize_t size; (size = read(device, buffer, sizeof buffer)) > 0;) {
      packets.emplace_back(Clock::now(), std::string(buffer, size));
    }
    for (; !packets.empty() && packets.front().first + delay <= Clock::now(); packets.pop_front()) {
      if (write(device, packets.front().second.data(), packets.front().second.size()) < 0) {
        perror("write");
      }
    }
  }
}
