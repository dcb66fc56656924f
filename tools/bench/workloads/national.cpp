// Every transaction locks its names in one order, and a cached lock never waits while it blocks, so
// the workload has no deadlock. See journal/national-workload.md.
#include "bench/workloads/national.hpp"

#include "bench/clock.hpp"
#include "bench/workloads/arrivals.hpp"
#include "bench/workloads/distinct_indexes.hpp"

namespace interlock::bench {
namespace {

// A train's pages, in this order. Nobody writes a timetable page.
constexpr std::uint32_t kIndexPageCount = 8;
constexpr std::uint32_t kTimetablePageCount = 100;
constexpr std::uint32_t kFirstDataPage = kIndexPageCount + kTimetablePageCount;
constexpr std::uint32_t kIndexPageCopyCount = 4;
constexpr std::uint32_t kIndexLockCount = kIndexPageCount * kIndexPageCopyCount;
constexpr std::uint32_t kDataPageCount =
    kCachedLocksPerTrain - kIndexLockCount - kTimetablePageCount;
// Of the data pages. All other pages are cached in PR.
constexpr std::uint32_t kNullPageCount = 300;
constexpr std::uint32_t kExclusivePageCount = 200;

constexpr std::uint32_t kSeatsPerTrain = 1000;
constexpr std::uint32_t kTableCount = 8;
constexpr std::uint32_t kCatalogPageCount = 128;
constexpr double kRankZipfExponent = 0.9;
constexpr Duration kHotTrainPeriod = 2s;
constexpr double kIndexWriteFraction = 0.05;

constexpr double kBookingFraction = 2500.0 / (2500 + 67'000);
constexpr double kMeanRequestCount = 60 * kBookingFraction + 12 * (1 - kBookingFraction);

class NationalGenerator {
 public:
  explicit NationalGenerator(const SourceContext& context)
      : seed_(context.plan.options.seed),
        origin_(context.origin),
        train_count_(context.plan.resource_count / kCachedLocksPerTrain),
        region_count_(context.plan.options.region_count),
        ranks_(train_count_ / region_count_, kRankZipfExponent),
        unique_number_(context.get_first_unique_number()) {}

  void operator()(Script& script, Random& random) {
    const auto period = static_cast<std::uint64_t>((script.start_time - origin_) / kHotTrainPeriod);
    const std::uint64_t hottest_train = Random{seed_, period}.draw_index(train_count_);
    // The regions' trains are interleaved, and transactions go to the regions in turn.
    region_ = (region_ + 1) % region_count_;
    const std::uint64_t train =
        (hottest_train + ranks_.draw_index(random) * region_count_ + region_) % train_count_;
    if (random.draw_fraction() < kBookingFraction) {
      add_booking(script, train, random);
    } else {
      add_enquiry(script, train, random);
    }
  }

 private:
  // 40 requests on names that every node shares, and 20 on names of the train or the booking.
  void add_booking(Script& script, std::uint64_t train, Random& random) {
    script.add_lock(Mode::EX, "tx/", unique_number_ += kMaxNodeCount);
    add_shared_locks(script, Mode::CW, kTableCount, 32, random);
    for (int ticket = 0; ticket < 4; ++ticket) {
      script.add_lock(Mode::EX, "ticket/", unique_number_, "/", ticket);
    }
    add_timetable_lock(script, train, random);
    const Mode index_mode = random.draw_fraction() < kIndexWriteFraction ? Mode::EX : Mode::PR;
    add_page_locks(script, index_mode, train, {0, kIndexPageCount / 2, 1}, random);
    add_page_locks(script, Mode::PR, train, {kIndexPageCount / 2, kIndexPageCount / 2, 1}, random);
    for (const std::uint32_t half : {0, 1}) {
      add_page_locks(script, Mode::EX, train,
                     {kFirstDataPage + half * kDataPageCount / 2, kDataPageCount / 2, 4}, random);
    }
    for (const std::uint64_t seat :
         draw_distinct_indexes(3, [&] { return random.draw_index(kSeatsPerTrain); })) {
      script.add_lock(Mode::EX, "seat/", train, "/", seat);
    }
    script.add_lock(Mode::EX, "inventory/", train);
    script.add_think(2ms);
  }

  static void add_enquiry(Script& script, std::uint64_t train, Random& random) {
    add_shared_locks(script, Mode::CR, 3, 3, random);
    add_timetable_lock(script, train, random);
    add_page_locks(script, Mode::PR, train, {0, kIndexPageCount, 1}, random);
    add_page_locks(script, Mode::PR, train, {kFirstDataPage, kDataPageCount, 4}, random);
    script.add_think(500us);
  }

  static void add_shared_locks(Script& script, Mode table_mode, std::uint32_t table_count,
                               std::uint32_t catalog_page_count, Random& random) {
    for (std::uint32_t table = 0; table < table_count; ++table) {
      script.add_lock(table_mode, "table/", table);
    }
    const std::uint64_t first_page = random.draw_index(kCatalogPageCount);
    for (std::uint32_t index = 0; index < catalog_page_count; ++index) {
      script.add_lock(Mode::PR, "catalog/", (first_page + index) % kCatalogPageCount);
    }
  }

  // This is the last conflict-free step.
  static void add_timetable_lock(Script& script, std::uint64_t train, Random& random) {
    add_page_locks(script, Mode::PR, train, {kIndexPageCount, kTimetablePageCount, 1}, random);
    script.conflict_free_step_count = script.steps.size();
  }

  struct PageSelection {
    std::uint32_t first_page = 0;
    std::uint32_t page_count = 0;
    std::uint32_t selected_count = 0;
  };

  static void add_page_locks(Script& script, Mode mode, std::uint64_t train, PageSelection pages,
                             Random& random) {
    for (const std::uint64_t offset : draw_distinct_indexes(
             pages.selected_count, [&] { return random.draw_index(pages.page_count); })) {
      script.add_lock(mode, kPagePrefix, train, "/", pages.first_page + offset);
    }
  }

  std::uint64_t seed_;
  MonotonicTime origin_;
  std::uint64_t train_count_;
  std::uint64_t region_count_;
  std::uint64_t region_ = 0;
  ZipfDistribution ranks_;  // Of the trains in one region.
  std::uint64_t unique_number_;
};

}  // namespace

CachedPage get_cached_page(const Plan& plan, std::uint32_t lock_number) {
  const std::uint32_t train = lock_number / kCachedLocksPerTrain;
  const std::uint32_t offset = lock_number % kCachedLocksPerTrain;
  const bool is_index = offset < kIndexLockCount;
  const std::uint32_t page =
      is_index ? offset / kIndexPageCopyCount : offset - kIndexLockCount + kIndexPageCount;
  const std::uint64_t copy = is_index ? offset % kIndexPageCopyCount : 0;
  const std::uint64_t first_node =
      Random{plan.options.seed, train, page}.draw_index(plan.node_count);
  Mode mode = Mode::PR;
  if (page >= kFirstDataPage && page < kFirstDataPage + kNullPageCount + kExclusivePageCount) {
    mode = page < kFirstDataPage + kNullPageCount ? Mode::NL : Mode::EX;
  }
  return {train, page, static_cast<NodeId>((first_node + copy) % plan.node_count), mode};
}

std::unique_ptr<Source> make_national_source(const SourceContext& context) {
  return make_open_loop(
      context, [](double request_rate) { return request_rate / kMeanRequestCount; },
      context.plan.session_count, NationalGenerator(context));
}

}  // namespace interlock::bench
