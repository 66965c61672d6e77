"""What there is to run, and under which conditions."""

import os
import re
import shlex
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from suite import modules
from suite.job import CORES, Job

ROOT = Path.cwd()
OUT = ROOT / "target/test-all"
EFFECTIVE_POMS = ROOT / "target/effective-poms.xml"

# How long jobs took in an earlier run. It only decides which come first.
TIMES = (ROOT / "tools/suite/seconds.tsv").read_text().splitlines()
SECONDS = {name: float(time) for name, time in map(str.split, TIMES)}

# The tests that race real timeouts, and how many cores each owns. The first match counts.
REAL_TIME = {
    r"\.(Alerts|Bench|Crash|Maintenance|RecordAndCheck)IT$": 8,  # A cluster under load.
    r"IT$": 4,
    r"^raft/raft\.jraft\.": 4,  # Six groups side by side, which elect anew if they starve.
    r"^raft/|^postgres/|^front/": 2,  # They mostly wait.
}

# These cause no fault and keep no cluster under load, so they need not wait for a quiet machine.
CALM = (
    r"\.(Archive|BadInput|ClosedCluster|Compression|EarlierReleases|Frameworks|Fuzz|GatewayTls"
    r"|GatewayTransactions|HalfRestored|JavaClient|LinkedClusterId|LinkedLog|MovingIn"
    r"|OvertakenImport|PlainWrites|Security|SharedJobs|StoreFromEnvironment|Tutorial|WholeJob)IT$"
    r"|^clients$"
)

# These run a second time, with the programs in this folder first on the PATH.
ON_NEWEST_POSTGRES = r"^front/|\.VerifyFrontIT$"
NEWEST_POSTGRES = os.environ.get("NEWEST_POSTGRES")

SCENARIOS = "dev.rangefence.acceptance.ScenariosIT"

# The job "models" does its work, and need not wait for the build.
MODEL_TEST = "dev.rangefence.acceptance.ModelTest"

# What fills every core yields to the tests that have real threads and sockets.
SOON = ["nice", "-n", "14"]
LAST = ["nice", "-n", "19"]

# One with the packages that .ci/run lists. The jobs for the clients and the chart need it.
PYTHON = os.environ.get("PYTHON", "PYTHON-is-not-set")

MAVEN = "mvn --batch-mode --no-transfer-progress -T1C -DskipTests"


def shell(script: str) -> list[str]:
    return ["bash", "-euo", "pipefail", "-c", script]


BUILD = Job(
    "build",
    shell(f"""
        {MAVEN} -Dquick package \
          org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath \
          -Dmdep.outputFile=target/test-classpath \
          org.apache.maven.plugins:maven-help-plugin:3.5.1:effective-pom -Doutput='{EFFECTIVE_POMS}'
    """),
)

# Otherwise the first cluster would wait for them.
CLASS_ARCHIVES = Job("archives", shell("bin/rangefence --help && bin/rangefence cache --help"))


def linter(language: str, needs: str, script: str) -> Job:
    return Job(f"lint/{language}", shell(script), needs=needs)


FILES = "git ls-files -z --cached --others --exclude-standard"
CHART_TESTS = f"{shlex.quote(PYTHON)} -m pytest -p no:cacheprovider --tb=short deploy/test -k"

IN_A_FRESH_COPY = f"""
    copy=$(mktemp -d) && trap 'rm -rf "$copy"' EXIT
    {FILES} | tar -c --null --ignore-failed-read -T - | tar -x -C "$copy"
    cd "$copy"
"""

# The README's command, under whichever Java the caller has.
VERIFY = Job(
    "mvn-verify",
    shell(f"""{IN_A_FRESH_COPY}
        code=0
        JAVA_HOME=$CALLERS_JAVA_HOME mvn verify || code=$?
        find . -path '*/surefire-reports/*' -type f -exec cp -t '{OUT}/mvn-verify' {{}} +
        exit $code
    """),
)

JAVA_LINTERS = linter(
    "java", "mvn", f"{IN_A_FRESH_COPY} {MAVEN} --fail-at-end -Dassembly.skipAssembly verify"
)

BESIDE_THE_BUILD = [
    linter(
        "shell", "shellcheck", r"git grep -lE '^#!.*\b(ba)?sh\b' ':!*.md' | xargs shellcheck -x"
    ),
    linter("python", "ruff", "ruff check --no-cache && ruff format --no-cache --diff"),
    linter(
        "python-types",
        PYTHON,
        f"cd libraries/python && {shlex.quote(PYTHON)} -m mypy --cache-dir=/dev/null",
    ),
    linter("javascript", "biome", f"{FILES} '*.[jt]s' | xargs -0 biome lint --error-on-warnings"),
    linter("chart", PYTHON, f"helm lint --strict deploy/chart && {CHART_TESTS} Rendering"),
    linter("c", "cc", f"{FILES} '*.c' | xargs -0 cc -fsyntax-only -Wall -Wextra -Werror"),
    Job("models", [*LAST, "model/check"], needs="spin"),
    Job("runner", ["python3", "-B", "-m", "unittest", "suite.test_runner"]),
]

AUDIT = Job("audit", ["audit/run", "replicated", "--short"], cores=8)

# Building the Node package checks its types.
CLIENTS = Job("clients", ["libraries/test-clients"], cores=4, needs=PYTHON)


@dataclass
class Tests:
    mavens: dict[str, Job] = field(default_factory=dict)  # What VERIFY runs, by class.
    computing: list[Job] = field(default_factory=list)
    real_time: list[Job] = field(default_factory=list)


def find_tests() -> Tests:
    """Needs the build."""
    tests = Tests(real_time=[AUDIT, CLIENTS])
    for module in modules.read(EFFECTIVE_POMS):
        for test_class in module.test_classes():
            java = module.java(test_class)
            name = f"{module.folder.name}/{test_class.removeprefix('dev.rangefence.')}"
            cores = next((n for pattern, n in REAL_TIME.items() if re.search(pattern, name)), 0)
            if test_class == SCENARIOS:
                tests.real_time += scenarios(module)
                build = [*java, SCENARIOS, "build"]
                tests.computing.append(Job("scenario/upgrade-build", [*SOON, *build]))
                tests.real_time += charts(shlex.join(build))
            elif not module.is_long(test_class):
                tests.mavens[test_class] = junit(name, module, java, test_class)
            elif cores:
                tests.real_time.append(junit(name, module, java, test_class, cores))
                if NEWEST_POSTGRES and re.search(ON_NEWEST_POSTGRES, name):
                    path = f"PATH={NEWEST_POSTGRES}:{os.environ['PATH']}"
                    java = ["env", path, "ON_NEWEST_POSTGRES=true", *java]
                    tests.real_time.append(junit(f"{name}-newest", module, java, test_class, cores))
            elif test_class != MODEL_TEST:
                java = for_seeds(name, java, module.plants_bugs(test_class))
                tests.computing.append(junit(name, module, java, test_class))
    return tests


def left_by_maven(tests: Tests) -> list[Job]:
    """Maven stops at the first module that fails. Its reports say how far it came."""
    reports = (OUT / VERIFY.name).glob("TEST-*.xml")
    ran = {each.stem.removeprefix("TEST-").partition("$")[0] for each in reports}
    return [job for test_class, job in tests.mavens.items() if test_class not in ran]


def for_seeds(name: str, java: list[str], plants_bugs: bool) -> list[str]:
    # The longest classes get a larger share, or they would end alone.
    share = 24 if SECONDS.get(name, 0) > 250 else 8
    threads = f"-XX:ActiveProcessorCount={min(share, len(CORES))}"
    # Each planted bug has its own copy of the classes, which runs too briefly to repay optimizing.
    compiler = ["-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=1g"] if plants_bugs else []
    return [*LAST, *java, threads, *compiler]


def scenarios(module: modules.Module) -> list[Job]:
    java = module.java(SCENARIOS)
    listing = subprocess.check_output([*java, SCENARIOS, "list"], text=True)
    return [
        junit(f"scenario/{title}", module, [*java, f"-Dscenario={title}"], SCENARIOS, int(cores))
        for title, cores in map(str.split, listing.splitlines())
    ]


def charts(build_last_release: str) -> list[Job]:
    scripts = {
        "storage-nodes": f"{CHART_TESTS} roll_on_storage_nodes",
        "postgres": f"{CHART_TESTS} roll_on_postgres",
        "upgrade": f"LAST_RELEASE=$({build_last_release}) {CHART_TESTS} test_upgrade",
        "control-plane": f"LAST_RELEASE=$({build_last_release}) {CHART_TESTS} on_control_plane",
    }
    return [Job(f"chart/{name}", shell(it), cores=4, needs=PYTHON) for name, it in scripts.items()]


def junit(
    name: str, module: modules.Module, java: list[str], test_class: str, cores: int = 0
) -> Job:
    console = "org.junit.platform.console.ConsoleLauncher execute --disable-banner"
    console += " --disable-ansi-colors --include-classname .* --select-class"
    logs = [f"-Drangefence.keep-logs={OUT / name}/clusters", f"-Dscenarios.out={OUT / name}"]
    command = [*java, *logs, *console.split(), test_class, "--reports-dir", str(OUT / name)]
    return Job(name, command, module.folder, cores)


def longest_first(jobs: list[Job]) -> list[Job]:
    """A new job is taken to be long if it owns cores."""
    return sorted(jobs, key=lambda job: -SECONDS.get(job.name, 120 if job.cores else 0))
