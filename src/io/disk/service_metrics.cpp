#include "disk/service_metrics.hpp"

#include "metrics/metrics_writer.hpp"

namespace interlock::disk {
namespace {

struct LatencyMetric {
  std::string_view name;
  std::string_view help;
};

// Indexed by CommandType.
constexpr auto kLatencyMetrics = std::to_array<LatencyMetric>({
    {"disk_read_seconds", "Time to read user data or the lock log, without the network."},
    {"disk_write_seconds", "Time to write user data or the lock log to the page cache."},
    {"disk_flush_seconds", "Time to make the completed writes durable."},
    {"disk_metadata_update_seconds", "Time to store a membership change or a fence."},
});

}  // namespace

CommandType classify_command(ExportKind kind, bool is_write, std::uint64_t offset) {
  if (!is_area(kind)) {
    return is_write && (offset == kRecordOffset || offset == kFenceOffset)
               ? CommandType::metadata_update
               : CommandType::other;
  }
  if (is_write) {
    return CommandType::write;
  }
  if (offset >= kFlushOffset) {
    return CommandType::flush;
  }
  return offset < kAcknowledgementOffset ? CommandType::read : CommandType::other;
}

void ServiceMetrics::record_latency(CommandType type, Duration latency) {
  if (type == CommandType::other) {
    return;
  }
  Histogram& histogram = histograms_[static_cast<std::size_t>(type)];
  const std::size_t bucket =
      std::bit_width(static_cast<std::uint64_t>((latency.count() - 1) / 1000));
  ++histogram.counts[std::min(bucket, histogram.counts.size() - 1)];
  histogram.sum += latency.count();
}

std::string ServiceMetrics::format_metrics(const ImageOptions& image) const {
  metrics::MetricsWriter writer;
  writer.add_metric("disk_size_bytes", "The size of the user data.", image.data_size);
  std::error_code error;
  if (const std::filesystem::space_info sizes = space(image.file, error); !error) {
    writer.add_metric("disk_free_bytes", "Available space in the image's file system.",
                      sizes.available);
    writer.add_metric("disk_capacity_bytes", "The size of the image's file system.",
                      sizes.capacity);
  }
  writer.add_metric("disk_errors_total", "Commands that failed with an I/O error.",
                    error_count_.load());
  for (std::size_t index = 0; index < histograms_.size(); ++index) {
    const Histogram& histogram = histograms_[index];
    writer.begin_family(kLatencyMetrics[index].name, kLatencyMetrics[index].help, "histogram");
    writer.add_histogram(
        std::vector<std::uint64_t>(histogram.counts.begin(), histogram.counts.end()),
        Duration(histogram.sum.load()));
  }
  return writer.take_text();
}

}  // namespace interlock::disk
