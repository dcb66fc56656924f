"""The named cases of scripts/benchmark. A name is GROUP/CASE[/VARIANT]."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import clients, instructions, programs, sqlite_commits
from .figures import Figures

TICKETING = "--workload ticketing"
MEMORY = "bytes_per_lock live_resources"
OUTCOMES = "retryable_count error_count unfinished_count eviction_count"
RECOVERY = f"""stall_seconds conflict_free_request_latency_us.max survivor_lock_time_us.p99
    peak_busy_session_count deadlock_count recovery_ms rebuilt_resource_count max_request_delay_ms
    {OUTCOMES}"""
RESOLUTION = "deadlock_resolution_ms.p50 deadlock_resolution_ms.p99 deadlock_resolution_ms.max"
HOT_TABLE = " ".join(f"hot_table.{key}" for key in """ddl_grant_delay_ms.max min_victims_per_group
    waiter_grant_delay_ms.max
    max_victims_per_group other_victim_count upgrade_resolution_ms.max
    holder_lock_time_ms.p50""".split()) + " request_latency_us.p50"
CYCLES = " ".join(f"deadlocks.{key}" for key in """cycle_count cycles_with_no_victim
    cycles_with_several_victims chain_victim_count""".split())
LARGE_DEADLOCK = " ".join(f"deadlocks.{key}" for key in """cycle_resolution_ms.max
    lock_time_after_closing_us.p50 lock_time_after_closing_us.p99""".split())
UNRELATED = "unrelated.transaction_lock_time_us.p99 unrelated.aborted_count"
OVERLOAD_RATE = 7_000_000  # Twice the rate at which `load/*` saturates.
PHASE_FIGURES = """requests_per_s retryable_count committed_lock_time_us.p99 start_delay_us.p99
    max_memory_bytes"""
OFF = "--set limits.is_load_control_enabled=false"
VARIANT_OPTIONS = {"interlock": "", "baseline": "", "hashed": "--names hashed",
                   "off": OFF, "hashed/off": f"--names hashed {OFF}",
                   "hashed/baseline": "--names hashed",
                   "valkey": "--backend valkey", "none": "--backend none"}
ADMISSION_VARIANTS = "interlock off baseline hashed hashed/off hashed/baseline"
ROLLING_RESTART = " ".join(f"--fault leave:{node}@{1.5 * node} --fault restart:{node}@{1.5 * node}"
                           for node in range(8))
OVERLAPPING_FAULTS = " ".join(f"--fault {fault}" for fault in """pause:5@0.30 isolate:3@0.32
    pause:1,6,0@1.32 resume:5@1.40 kill:4@2.22 resume:1,6,0@2.42 heal:3@2.82 restart:4@3.62
    leave:6@3.94 pause:7@3.96 restart:6@3.99 resume:7@4.01 leave:1,5@4.96 restart:1,5@5.26
    kill:2@6.46 leave:7,0,4@6.66 restart:2@7.86 restart:7,0,4@9.16""".split())


@dataclass(frozen=True)
class Case:
    """One measurement: function(binary, *arguments)."""

    name: str
    function: Callable[..., Figures]
    arguments: tuple[str | int, ...]

    def uses_baseline(self) -> bool:
        return self.name.endswith("/baseline")

    def run_once(self, binary: Path) -> Figures:
        return self.function(binary, *self.arguments)


def create_bench_cases(name: str, options: str, figure_paths: str = "",
                       variants: str = "interlock") -> list[Case]:
    """Returns one case per variant, which is a key of VARIANT_OPTIONS."""
    return [Case(f"{name}/{variant}", programs.measure_bench,
                 (f"{options} {VARIANT_OPTIONS[variant]}".strip(), figure_paths))
            for variant in variants.split()]


def create_target_cases() -> list[Case]:
    every_variant = "interlock valkey none baseline"
    both_versions = "interlock baseline"
    cases = create_bench_cases("targets/peak", f"{TICKETING} --duration 5",
                               f"{MEMORY} transaction_lock_time_us.p999 request_latency_us.p99",
                               every_variant)
    cases += create_bench_cases(
        "targets/triple", f"{TICKETING} --duration 3 --rate 900000 --resources 4000000", MEMORY,
        every_variant)
    cases += create_bench_cases("targets/node-down", f"{TICKETING} --duration 15 --fault kill:3@0",
                                "lock_time_after_recovery_us.p99 live_resources", both_versions)
    cases += create_bench_cases("targets/seven-nodes", f"{TICKETING} --duration 3 --nodes 7")
    cases += create_bench_cases("targets/affinity", "--workload affinity --duration 10", "",
                                every_variant)
    cases += create_bench_cases("targets/hot-row", "--workload hot-row --duration 2",
                                "handoff_us.p50 handoff_us.p99 idle_round_trip_us.p50",
                                "interlock valkey baseline")
    for holder_count, variants in ((5000, both_versions), (50_000, "interlock")):
        cases += create_bench_cases(
            f"targets/hot-table-{holder_count}",
            f"--workload hot-table --duration 5 --holders {holder_count}", HOT_TABLE, variants)
    # The request rate of 50,000 holders, without the hot table.
    cases += create_bench_cases("targets/hot-table-control",
                                f"{TICKETING} --duration 5 --rate 400000", "request_latency_us.p50")
    cases += create_bench_cases("targets/deadlocks", "--workload deadlocks --duration 4",
                                f"{RESOLUTION} {CYCLES}", both_versions)
    for workload in ("long-cycle", "many-cycles", "long-queue", "large-transaction"):
        cases += create_bench_cases(f"targets/{workload}", f"--workload {workload} --duration 7",
                                    f"{CYCLES} {LARGE_DEADLOCK} {OUTCOMES}")
    cases += [Case(f"instructions/rows/{variant}", instructions.count_instructions,
                   (f"--workload rows --sessions 2560 {VARIANT_OPTIONS[variant]}",))
              for variant in ("interlock", "baseline", "hashed")]
    for session_count in (256, 384, 512, 768, 1024, 1536, 2048, 3072, 4096, 8192):
        cases += create_bench_cases(
            f"rows/{session_count}", f"--workload rows --duration 2 --sessions {session_count}",
            "request_latency_us.p99 checked_fraction", every_variant)
        cases += create_bench_cases(
            f"rows/{session_count}/2-shards",
            f"--workload rows --duration 2 --sessions {session_count} --valkey-shards 2",
            "request_latency_us.p99", "valkey")
    return cases


def create_fault_cases() -> list[Case]:
    cases = []
    for action in ("kill", "pause", "isolate"):
        cases += create_bench_cases(
            f"faults/deadlocks-{action}",
            f"--workload deadlocks --duration 3 --fault {action}:0@0.5", f"{RECOVERY} {RESOLUTION}")
    cases += create_bench_cases(
        "faults/rolling-restart", f"{TICKETING} --duration 13 {ROLLING_RESTART}",
        f"{RECOVERY} failed_node_transaction_count")
    return cases + create_bench_cases(
        "faults/overlapping", "--workload deadlocks --rate 60000 --resources 300000 --duration 11 "
        f"--seed 12 {OVERLAPPING_FAULTS}", f"{RECOVERY} {RESOLUTION}")


def create_national_cases() -> list[Case]:
    """A sale opening through each server event. A run needs 32 cores and 24 GiB."""
    sale = "--workload national --round-trip-us 100 --seed 7919"
    figures = """conflict_free_request_latency_us.max survivor_request_latency_us.max
        survivor_retryable_count disturbance.steady_p99_us disturbance.max_p99_us
        disturbance.above_target_s disturbance.doubled_s demotion_count eviction_count
        bytes_per_lock preload_s"""
    events = {
        "crash": (8, "kill:3@2"),
        "pause": (8, "pause:3@2"),
        "partition": (8, "isolate:3@2"),
        "short-pause": (12, "pause:3@2 resume:3@2.5"),
        "two-crashes": (8, "kill:2,3@2"),
        "crash-in-leave": (60, "leave:2@2 kill:3@2.5"),
        "crash-in-join": (120, "leave:2@2 restart:2@62 kill:3@62.5"),
        "drain": (20, "drain:3@2 undrain:3@11"),
        "leave-and-join": (120, "leave:3@2 restart:3@62"),
    }
    cases = [case for name, (duration_s, faults) in events.items()
             for case in create_bench_cases(
                 f"national/{name}", f"{sale} --duration {duration_s} "
                 + " ".join(f"--fault {fault}" for fault in faults.split()), figures)]
    cases += create_bench_cases(
        "national/crash-small", f"{sale} --duration 8 --fault kill:3@2 --resources 2000000",
        figures)
    cases += create_bench_cases(
        "national/crash-ticketing", f"{TICKETING} --seed 7919 --names hashed --duration 4 "
        "--rate 3000000 --regions 10 --resources 20000000 --sessions 400000 --fault kill:3@1",
        figures)
    cases += create_bench_cases("national/steady", f"{sale} --duration 8", f"{MEMORY} {OUTCOMES}",
                                "interlock valkey none")
    return cases + create_bench_cases(
        "national-soak/30-minutes", f"{sale} --duration 1800",
        f"{MEMORY} {OUTCOMES} demotion_count disturbance.max_p99_us memory_mib.first "
        "memory_mib.last")


def list_timeline_figures(duration_s: int) -> str:
    return " ".join(f"timeline.{index}.{figure}" for figure in ("lock_time_p99_us", "commits_per_s")
                    for index in range(10 * duration_s))


def create_stall_cases() -> list[Case]:
    """What a failed or slow node costs the other nodes' transactions at peak."""
    scenarios = {
        "kill": (3, "--fault kill:3@0.5"),
        "pause": (3, "--fault pause:3@0.5"),
        "isolate": (3, "--fault isolate:3@0.5"),
        "kill-handler": (8, "--fault kill:3@0.5 --recovery-handler-ms 5000"),
        "kill-master": (3, "--fault kill:master@0.5"),
        "pause-master": (3, "--fault pause:master@0.5"),
        "kill-resident-pr": (3, "--fault kill:3@0.5 --resident-mode PR"),
        "kill-resident-ex": (3, "--fault kill:3@0.5 --resident-mode EX"),
        "flapping": (8, "--fault pause:3@0/1 --fault resume:3@0.6/1"),
        "flapping-link": (8, "--fault isolate:3@0/0.5 --fault heal:3@0.2/0.5"),
        "starve": (5, "--fault starve:3@0.5"),
        "drop": (5, "--fault drop:3@0.5"),
        "crash-loop": (8, "--fault restart:3@0.5/0.7"),
        "drain-loop": (8, "--fault drain:3@0/0.2 --fault undrain:3@0.1/0.2"),
    }
    return [case for name, (duration_s, options) in scenarios.items()
            for case in create_bench_cases(
                f"stall/{name}", f"{TICKETING} --duration {duration_s} {options}",
                f"{RECOVERY} {list_timeline_figures(duration_s)}",
                ADMISSION_VARIANTS)]


def create_thrashing_cases() -> list[Case]:
    """A name gives the offered transactions per second, each of 3 requests."""
    figures = f"commits_per_s deadlock_count {OUTCOMES}"
    cases = create_bench_cases(
        "thrashing/pause",
        "--workload thrashing --rate 225000 --duration 5 --fault pause:3@0.5 --fault resume:3@1.2",
        f"{figures} {list_timeline_figures(5)}", "interlock baseline")
    for rate in (100, 300, 450, 600, 800, 1500, 3500, 5000):
        cases += create_bench_cases(
            f"thrashing/{rate}k", f"--workload thrashing --duration 2 --rate {3000 * rate}",
            figures, "interlock baseline")
    return cases


def create_contention_cases() -> list[Case]:
    """What long waits cost the transactions that conflict with nothing."""
    scenarios = {"flash-sale": "flash-sale", "tpcc": "tpcc",
                 "tpcc-saturated": "tpcc --resources 40", "index-build": "index-build",
                 "thrashing": "thrashing --rate 4500000",
                 "thrashing-pause":
                     "thrashing --rate 225000 --fault pause:3@0.5 --fault resume:3@1.2"}
    return [case for name, options in scenarios.items()
            for case in create_bench_cases(
                f"contention/{name}", f"--duration 4 --workload {options}",
                f"commits_per_s deadlock_count {OUTCOMES} {UNRELATED}", ADMISSION_VARIANTS)]


def create_admission_cases() -> list[Case]:
    """The workloads that neither stall/* nor contention/* compares with admission off."""
    workloads = ("ticketing", "affinity", "rows --sessions 3072", "hot-row", "hot-table",
                 "deadlocks", "long-cycle", "many-cycles", "long-queue", "large-transaction")
    return [case for options in workloads
            for case in create_bench_cases(
                f"admission/{options.split()[0]}", f"--duration 6 --workload {options}",
                f"commits_per_s deadlock_count {OUTCOMES}", ADMISSION_VARIANTS)]


def create_contended_trace_cases() -> list[Case]:
    """Traces at a steady rate, with a pause of one node, and with one second of overload."""
    figures = f"commits_per_s committed_lock_time_us.p99 deadlock_count {OUTCOMES} {UNRELATED}"
    return [Case(f"contended-traces/{workload}/{scenario}/{variant}", programs.measure_trace,
                 (generator_arguments, f"{options} {VARIANT_OPTIONS[variant]}", figures))
            for workload, surge_factor in (("ledger", 2.5), ("ride-dispatch", 6))
            for scenario, generator_arguments, options in (
                ("steady", workload, ""),
                ("pause", workload, "--fault pause:3@0.5 --fault resume:3@1"),
                ("surge", f"{workload} --surge-factor {surge_factor}", ""))
            for variant in ("interlock", "off", "baseline")]


def create_session_cases() -> list[Case]:
    """2,500 blocking sessions per node fit a host whose kernel.pid_max is 32,768."""
    cases = []
    for model in ("queue", "workers", "threads", "processes", "socket"):
        sessions = "" if model in ("queue", "workers") else "--sessions 20000"
        options = f"{TICKETING} --session-model {model} {sessions}"
        for load, rate in (("tenth", 30_000), ("peak", 300_000), ("triple", 900_000)):
            cases += create_bench_cases(
                f"sessions/{load}/{model}", f"{options} --duration 3 --rate {rate}", OUTCOMES,
                "interlock hashed baseline")
        cases += create_bench_cases(
            f"sessions/kill/{model}", f"{options} --duration 4 --fault kill:3@0.5",
            f"{RECOVERY} {list_timeline_figures(4)}")
        for rate in (150, 300, 600, 900, 1800):
            cases.append(Case(
                f"models/{rate}k/{model}", programs.measure_bench,
                (f"{options} --warmup 0.5 --duration 1.5 --check-fraction 0.1 --rate {rate}000",
                 f"commits_per_s phases.0.committed_lock_time_us.p99 {OUTCOMES}")))
    return cases


def create_load_cases() -> list[Case]:
    cases = create_bench_cases(
        "sustained/peak", f"{TICKETING} --duration 60",
        f"{MEMORY} memory_mib.first memory_mib.middle memory_mib.last {OUTCOMES}",
        "interlock valkey baseline")
    for rate in (100, 300, 600, 900, 1200, 1500, 2000, 2500, 3000, 4000):
        cases += create_bench_cases(f"load/{rate}k", f"{TICKETING} --duration 2 --rate {rate}000",
                                    "retryable_count", "interlock valkey none")
    overload_figures = f"{MEMORY} memory_mib.first memory_mib.max {OUTCOMES} {RESOLUTION}"
    cases += create_bench_cases(
        "limits/stretch",
        f"{TICKETING} --duration 3 --rate 3000000 --sessions 400000 --resources 20000000",
        overload_figures)
    for node_count in (8, 16, 32, 64):
        options = f"{TICKETING} --nodes {node_count}"
        cases += create_bench_cases(f"nodes/{node_count}/peak", f"{options} --duration 2", OUTCOMES)
        cases += create_bench_cases(f"nodes/{node_count}/kill",
                                    f"{options} --duration 2 --fault kill:3@0.5", RECOVERY)
        cases.append(Case(f"nodes/{node_count}/idle", clients.measure_idle_cluster, (node_count,)))
    return cases


def create_overload_cases() -> list[Case]:
    """Phases: peak; the first second of overload; the rest; 0.1 s of recovery; peak."""
    figures = f"{OUTCOMES} {RESOLUTION} " + " ".join(
        f"phases.{index}.{figure}" for index in range(5) for figure in PHASE_FIGURES.split())
    phases = (f"--duration 7 --rate-change {OVERLOAD_RATE}@1.5 --rate-change {OVERLOAD_RATE}@2.5 "
              "--rate-change 300000@5.5 --rate-change 300000@5.6")
    return [
        *create_bench_cases("overload/phases", f"{TICKETING} {phases}", figures),
        *create_bench_cases("overload/sessions", f"{TICKETING} {phases} --sessions 400000",
                            figures),
        *create_bench_cases("overload/deadlocks", f"--workload deadlocks {phases}",
                            f"{figures} {CYCLES}"),
    ]


def create_mechanism_cases() -> list[Case]:
    settings = {"default": "",
                "no-delegation": "--set policy.is_delegation_enabled=false",
                "no-upgrade": "--set policy.is_local_upgrade_enabled=false",
                "no-release-delay": "--set policy.max_release_delay_ms=0",
                "no-send-thread": "--set policy.send_thread_threshold_percent=100",
                "early-send-thread": "--set policy.send_thread_threshold_percent=15",
                "directory-node": "--set policy.placement=directory_node"}
    ticketing_names = tuple(settings)
    placements = ("default", "directory-node")
    cases = [Case(f"mechanisms/{workload}/{name}", programs.measure_bench,
                  (f"--workload {workload} --duration 3 {settings[name]}", "bytes_per_lock"))
             for workload, names in (("ticketing", ticketing_names), ("affinity", placements))
             for name in names]
    return cases + [
        Case(f"mechanisms/{workload}/{name}", programs.measure_trace, (workload, settings[name]))
        for workload, names in (("recalled-table", ("default", "no-delegation")),
                                ("page-cache", ("default", "no-send-thread")),
                                ("order-entry", ("default", "no-send-thread")),
                                ("shifting-affinity", placements))
        for name in names]


def create_interface_cases() -> list[Case]:
    cases = [Case("interfaces/calls", programs.measure_micro_benchmark, ("call_benchmark", ".")),
             Case("disk/read/interlock", clients.measure_disk_reads, ()),
             Case("disk/read/baseline", clients.measure_disk_reads, ()),
             Case("socket/depth-64/baseline", clients.measure_node_socket, (8, "", 64)),
             Case("interfaces/python", clients.measure_python_client, ()),
             *(Case(f"interfaces/python-features-{count}", clients.measure_python_features,
                    (count,)) for count in (1, 10_000)),
             Case("interfaces/python-valkey", clients.measure_python_valkey, ()),
             Case("socket/one-connection/valkey", clients.measure_valkey_socket, (64, 1)),
             Case("socket/one-connection/8-nodes-wait", clients.measure_node_socket,
                  (8, "", 64, 1)),
             Case("socket/one-connection/releases", clients.measure_pipelined_releases, ()),
             Case("interfaces/redis-cli", clients.measure_command_line,
                  ("redis-cli -s {directory}/node-0.sock LOCK name EX",)),
             Case("interfaces/status", clients.measure_command_line,
                  ("{binary} status --config {directory}/cluster.toml",))]
    for depth in (1, 64):
        cases.append(Case(f"socket/depth-{depth}/valkey", clients.measure_valkey_socket, (depth,)))
        cases += [Case(f"socket/depth-{depth}/{node_count}-nodes-{option.lower() or 'wait'}",
                       clients.measure_node_socket, (node_count, option, depth))
                  for node_count in (1, 8) for option in ("NOWAIT", "")]
    return cases


def create_sqlite_cases() -> list[Case]:
    cases = [Case("sqlite/disjoint/32-connections", sqlite_commits.measure_extension,
                  ("disjoint", 8, 32))]
    for workload in sqlite_commits.WORKLOADS:
        cases += [Case(f"sqlite/{workload}/{count}-nodes", sqlite_commits.measure_extension,
                       (workload, count, count)) for count in (1, 2, 4, 8)]
        cases += [Case(f"sqlite/{workload}/{count}-nodes-default", sqlite_commits.measure_extension,
                       (workload, count, count, False)) for count in (1, 8)]
        cases.append(Case(f"sqlite/{workload}/stock", sqlite_commits.measure_stock, (workload, 8)))
    return cases


def create_cases() -> list[Case]:
    operator_options = f"{TICKETING} --duration 5"
    return [
        *create_target_cases(), *create_fault_cases(), *create_load_cases(),
        *create_overload_cases(), *create_stall_cases(), *create_thrashing_cases(),
        *create_session_cases(), *create_mechanism_cases(), *create_interface_cases(),
        *create_sqlite_cases(), *create_contention_cases(), *create_admission_cases(),
        *create_contended_trace_cases(), *create_national_cases(),
        *(Case(f"traces/{workload}/{backend}", programs.measure_trace,
               (workload, f"--backend {backend}"))
          for workload in ("order-entry", "page-cache", "long-transactions", "long-disjoint",
                           "tree-index")
          for backend in ("interlock", "valkey", "none")),
        *(Case(f"busy-host/{variant}", programs.measure_on_busy_host,
               (f"{TICKETING} --duration 3 --backend {variant.replace('baseline', 'interlock')}",))
          for variant in ("interlock", "valkey", "baseline")),
        Case("operator/without", programs.measure_bench, (operator_options, "")),
        Case("operator/with", programs.measure_with_operator,
             (operator_options, *programs.OPERATOR_COMMANDS)),
        *(Case(f"operator/only-{line.split()[0]}", programs.measure_with_operator,
               (operator_options, line)) for line in programs.OPERATOR_COMMANDS[:3]),
        Case("operator/history-size", programs.measure_history_size,
             ("--workload hot-table --duration 20",)),
        Case("resolver/large-graphs", programs.measure_micro_benchmark,
             ("deadlock_benchmark", "^(cycle_of_1000|5000_cycles|behind_|through_)")),
    ]
