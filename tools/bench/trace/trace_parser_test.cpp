#include "bench/trace/trace_parser.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "bench/clock.hpp"
#include "bench/testing/script_text.hpp"

namespace interlock::bench {
namespace {

using testing::HasSubstr;

// Returns one line per transaction, or the error.
std::string describe_trace(const std::string& text, std::size_t max_line_size = 1000) {
  std::istringstream input(text);
  std::string description;
  const Result<TraceSummary> summary = parse_trace(
      input,
      [&](NodeId node, const Script& script) {
        description += fmt::format("{} {} {}\n", script.start_time.time_since_epoch() / 1us, node,
                                   format_steps(script));
      },
      max_line_size);
  return summary.is_ok() ? description : summary.get_status().get_message();
}

TEST(TraceParserTest, ParsesEveryStep) {
  EXPECT_EQ(describe_trace("nodes 2\ntxn 5 1 7 L:PR:a:b T:EX:#c C:EX:a:b U:#c P:PR:d W:30\n"),
            "5 1 L:PR:a:b T:EX:#c C:EX:a:b U:#c P:PR:d W:30\n");
}

TEST(TraceParserTest, AcceptsFilesAsPeopleSaveThem) {
  EXPECT_EQ(describe_trace("\xef\xbb\xbfNodes\t2 \r\n\r\n  # Measurement window of day 2\r\n"
                           "TXN\t5  1 s7 l:sx:Name # another\r\ntxn 5 0 0 L:Ex:b"),
            "5 1 L:CW:Name\n5 0 L:EX:b\n");
}

TEST(TraceParserTest, SummarizesWindowFaultsAndDuration) {
  std::istringstream input(
      "nodes 4\ntxn 10 0 0 W:500 W:100\nfault 20 isolate 1,3\n# measurement_window_us 5 50\n");
  const TraceSummary summary = *parse_trace(input, [](NodeId, const Script&) {});
  EXPECT_EQ(summary.node_count, 4);
  EXPECT_EQ(summary.window.value_or(TraceWindow()).start, 5us);
  EXPECT_EQ(summary.window.value_or(TraceWindow()).end, 50us);
  EXPECT_EQ(summary.last_start, 20us);
  EXPECT_EQ(summary.min_duration, 610us);
  ASSERT_EQ(summary.faults.size(), 1);
  EXPECT_EQ(summary.faults[0].action, FaultAction::isolate);
  EXPECT_EQ(summary.faults[0].nodes, 0b1010);
}

TEST(TraceParserTest, RefersToTheLatestUnreleasedLockOnAName) {
  std::istringstream input("nodes 1\ntxn 0 0 0 L:CR:a W:1 L:CR:a U:a C:EX:a\n");
  std::vector<Step> steps;
  ASSERT_TRUE(parse_trace(input, [&](NodeId, const Script& each) { steps = each.steps; }).is_ok());
  EXPECT_EQ(steps.at(3).lock_step_index, 2);
  EXPECT_EQ(steps.at(4).lock_step_index, 0);
}

TEST(TraceParserTest, RefusesAMalformedLineWithItsNumberAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"lock 9 0 0 L:EX:a", "\"lock\" is not nodes, txn, fault"},
      {"nodes 2", "appears twice"},
      {"# comment\rtxn 9 0 0 W:1\r", "carriage return"},
      {"txn 8 0 0 L:EX:a", "must be sorted"},
      {"txn -9 0 0 L:EX:a", "START_US \"-9\""},
      {"txn 99999999999999999999 0 0 L:EX:a", "START_US"},
      {"txn 9 2 0 L:EX:a", "NODE \"2\" is not an integer from 0 to 1"},
      {"txn 9 0 L:EX:a L:EX:b", "expected SESSION"},
      {"txn 9 0 0", "no step"},
      {"txn 9 0 0 X:EX:a", "does not start with"},
      {"txn 9 0 0 L:XX:a", "the mode of step \"L:XX:a\""},
      {"txn 9 0 0 L:EX:", "has 0 bytes"},
      {"txn 9 0 0 L:EX:" + std::string(256, 'n'), "has 256 bytes"},
      {"txn 9 0 0 C:EX:a", "names no lock"},
      {"txn 9 0 0 L:EX:a U:a U:a", "names no lock"},
      {"txn 9 0 0 W:1.5", "think time"},
      {"txn 9 0 0 W:86400000000 W:1", "add up"},
      {"txn 9 0 0 \x1b[2J", "\\x1b[2J"},
      {"fault 9 explode 0", "fault action \"explode\""},
      {"fault 9 kill 0,", "node \"\""},
      {"fault 9 kill 0 1", "unexpected field"},
      {"# measurement_window_us 5 5", "must be after"},
      {"# measurement_window_us 5", "END"},
      {"# measurement_window_us: 5 50", "expected `# measurement_window_us START END`"},
      {"#measurement_window_us=5,50", "expected `# measurement_window_us START END`"},
      {"## measurement_window_us 5 50", "expected `# measurement_window_us START END`"},
      {"# Measurement-Window-ms 5 50", "expected `# measurement_window_us START END`"},
      {"txn 9 0 0 P:PR:a U:a", "names no lock"},
      {std::string(1001, ' '), "longer than 1000 bytes"},
  };
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(describe_trace("nodes 2\ntxn 9 0 0 L:EX:a\n\n" + line + "\ntxn 9 0 0 W:1\n"),
                testing::AllOf(testing::StartsWith("line 4: "), HasSubstr(cause)));
  }
}

TEST(TraceParserTest, RefusesAFileWithoutAValidNodeCount) {
  EXPECT_THAT(describe_trace(""), HasSubstr("no `nodes N` line"));
  EXPECT_THAT(describe_trace("txn 0 0 0 W:1\n"), HasSubstr("must precede"));
  EXPECT_THAT(describe_trace("nodes 65\n"), HasSubstr("from 1 to 64"));
  EXPECT_THAT(describe_trace("\xff\xfen"), HasSubstr("UTF-16"));
}

TEST(FaultTest, ParsesPeriodAndMaster) {
  const FaultOption option = *parse_fault_option("drain:master@1/0.25", 8);
  EXPECT_EQ(option.fault.resolve_nodes(5), get_node_bit(5));
  EXPECT_EQ(option.period, 250ms);
}

TEST(FaultTest, ParsesTheOptionForm) {
  const Fault fault = parse_fault_option("Pause:0,63@2.5", 64)->fault;
  EXPECT_EQ(fault.action, FaultAction::pause);
  EXPECT_EQ(fault.nodes, get_node_bit(0) | get_node_bit(63));
  EXPECT_EQ(fault.offset, 2500ms);
  for (const char* text : {"", "kill", "kill:1", "kill:@1", "kill:8@1", "kill:1@-1", "kill:1@nan",
                           "kill:1@1/", "kill:1@1/0"}) {
    EXPECT_FALSE(parse_fault_option(text, 8).is_ok()) << text;
  }
}

}  // namespace
}  // namespace interlock::bench
