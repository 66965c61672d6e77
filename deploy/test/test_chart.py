import contextlib
import json
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
import yaml
from namespace import NAMESPACE, Namespace
from pod import Manifest

ROOT = Path(__file__).parents[2]


def helm(verb: str, *flags: str, **values: object) -> str:
    command = ["helm", verb, "shop", ROOT / "deploy/chart", "-n", NAMESPACE, "-f", "-", *flags]
    done = subprocess.run(
        command, input=json.dumps(values), text=True, capture_output=True, check=False
    )
    if done.returncode:
        raise ValueError(done.stderr)
    return done.stdout


def render(*flags: str, **values: object) -> list[Manifest]:
    return [it for it in yaml.safe_load_all(helm("template", *flags, **values)) if it]


def render_with_its_job(**values: object) -> list[Manifest]:
    """The release, and the job in its notes, which an operator starts once."""
    release = json.loads(helm("install", "--dry-run=client", "--output=json", **values))
    return [*render(**values), yaml.safe_load(release["info"]["notes"])]


def of_kind(kind: str, manifests: list[Manifest]) -> dict[str, Manifest]:
    return {it["metadata"]["name"]: it["spec"] for it in manifests if it["kind"] == kind}


def of_roles(manifests: list[Manifest]) -> dict[str, Manifest]:
    return of_kind("StatefulSet", manifests) | of_kind("Deployment", manifests)


@contextlib.contextmanager
def under_load(namespace: Namespace) -> Iterator[None]:
    """The Java client, on a default JVM, must lose no read. Then each gateway must answer."""
    admin = namespace.site.secrets["shop-admin"]
    login = tomllib.loads((admin / "login").read_text())
    java = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx512m", "-cp", f"{ROOT}/cli/target/lib/*"]
    java += ["--enable-native-access=ALL-UNNAMED"]
    java += [f"-Djdk.net.hosts.file={namespace.site.hosts}", ROOT / "deploy/test/Load.java"]
    java += [f"shop-cache.{NAMESPACE}.svc:7200", admin / "ca.pem", login["user"], login["secret"]]
    with subprocess.Popen(java, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
        assert load.stdout.readline() == "running\n"
        yield
        counts = json.loads(load.communicate()[0])
    print(counts)
    assert counts["bad"] == 0 and counts["writes"] > 0 and counts["reads"] > 1000
    for gateway in "shop-gateway-0", "shop-gateway-1":
        ask = ["redis-cli", "--tls", "--cacert", admin / "ca.pem", "--user", login["user"]]
        ask += ["-h", namespace.pods[gateway].ip, "EXISTS", *(f"key{i}" for i in range(1000))]
        assert int(
            subprocess.check_output(ask, env=os.environ | {"REDISCLI_AUTH": login["secret"]})
        )


def images_of_nodes(namespace: Namespace) -> set[str]:
    return {
        pod.container["image"] for name, pod in namespace.pods.items() if "-create-" not in name
    }


def install_and_roll(namespace: Namespace, **values: object) -> None:
    namespace.apply(render_with_its_job(image="new", **values))
    with under_load(namespace):
        namespace.apply(render("--is-upgrade", image="rebuilt", create=True, **values))
    assert images_of_nodes(namespace) == {"rebuilt"}


def run_a_service_beside_the_manuals_gateway(namespace: Namespace) -> None:
    port = "5379"  # Pods share this machine's 127.0.0.1, where Redis may have 6379.
    manual = (ROOT / "docs/kubernetes.md").read_text()
    [text] = re.findall(r"^initContainers:.*?(?=```)", manual, re.DOTALL | re.MULTILINE)
    spec = yaml.safe_load(text.replace("catalog", NAMESPACE).replace("6379", port))
    [gateway] = spec["initContainers"]
    spec["containers"] = [gateway | {"image": "new"}]
    spec["volumes"].append({"name": "tmp", "emptyDir": {}})
    gateway["volumeMounts"].append({"name": "tmp", "mountPath": "/tmp"})
    spec["terminationGracePeriodSeconds"] = 30
    pod = namespace.start({"spec": spec}, "service", "a")
    pod.await_probes("startupProbe")
    service = [sys.executable, "-B", ROOT / "deploy/test/service.py"]
    subprocess.run(
        [*service, port, namespace.site.secrets["shop-admin"]],
        env=os.environ | {"PYTHONPATH": str(ROOT / "libraries/python/src")},
        check=True,
    )
    pod.stop()


def test_roll_on_storage_nodes(namespace: Namespace) -> None:
    install_and_roll(namespace, cache={"settings": {"memory": "256Mi"}})
    run_a_service_beside_the_manuals_gateway(namespace)


def test_roll_on_postgres(namespace: Namespace, database: str) -> None:
    install_and_roll(namespace, postgres={"url": database})


def test_upgrade(namespace: Namespace) -> None:
    values: dict[str, object] = {"image": "old"}
    namespace.apply(render_with_its_job(**values))
    with under_load(namespace):
        for role in "controller", "storage", "cache", "gateway":
            values[role] = {"image": "new"}
            namespace.apply(render("--is-upgrade", **values))
    assert images_of_nodes(namespace) == {"new"}


class TestRendering:
    def test_no_revision_holds_a_job_that_a_rollback_or_a_sync_could_run(self) -> None:
        assert not of_kind("Job", render())
        assert not of_kind("Job", render("--is-upgrade", create=True))
        with pytest.raises(ValueError, match="the chart creates no cluster"):
            render(create=True)

    def test_an_upgrade_takes_no_second_node_with_a_disk_away(self) -> None:
        sets = of_kind("StatefulSet", render())
        for spec in sets["shop-controller"], sets["shop-storage"]:
            rolls = spec.get("updateStrategy", {}).get("type") != "OnDelete"
            assert not (rolls and spec.get("podManagementPolicy") == "Parallel")

    @pytest.mark.xfail(strict=True, reason="with no cluster to ask, the first size is not known")
    def test_a_larger_disk_changes_nothing_that_an_upgrade_may_not(self) -> None:
        before = of_kind("StatefulSet", render())["shop-storage"]
        after = of_kind("StatefulSet", render("--is-upgrade", storage={"disk": "200Gi"}))
        assert after["shop-storage"].get("volumeClaimTemplates") == before.get(
            "volumeClaimTemplates"
        )

    def test_a_node_without_a_disk_is_replaced_if_its_machine_is_unreachable(self) -> None:
        assert {"shop-cache", "shop-gateway"} <= of_kind("Deployment", render()).keys()

    def test_a_gateway_listens_on_while_its_service_drops_it(self) -> None:
        pod = of_roles(render())["shop-gateway"]["template"]["spec"]
        seconds = pod["containers"][0]["lifecycle"]["preStop"]["sleep"]["seconds"]
        assert 0 < seconds < pod["terminationGracePeriodSeconds"]

    def test_each_set_loses_one_pod_at_most_to_a_drain(self) -> None:
        manifests = render()
        assert of_kind("PodDisruptionBudget", manifests) == {
            name: {"maxUnavailable": 1, "selector": spec["selector"]}
            for name, spec in of_roles(manifests).items()
        }

    def test_more_nodes_restart_none(self) -> None:
        grown = of_roles(render(storage={"replicas": 9}, cache={"replicas": 9}))
        for name, spec in of_roles(render()).items():
            assert grown[name]["template"] == spec["template"]

    def test_the_alerts_are_the_shipped_ones(self) -> None:
        rules = of_kind("PrometheusRule", render(monitoring={"enabled": True}))
        assert rules["shop"] == yaml.safe_load((ROOT / "conf/alerts.yml").read_text())

    def test_settings_stay_as_they_were_written(self) -> None:
        settings = {"ranges": 1000000, "sharder": False, "debug-log": 'a: "$(POD_IP)'}
        sets = of_roles(render(controller={"settings": settings}))
        assert sets["shop-controller"]["template"]["spec"]["containers"][0]["args"][1:] == [
            '--debug-log=a: "$$(POD_IP)',
            "--ranges=1000000",
            "--sharder=false",
        ]

    def test_only_cache_servers_get_the_fronted_database(self) -> None:
        sets = of_roles(render(front={"enabled": True}))
        assert [name for name, spec in sets.items() if "shop-front" in str(spec)] == ["shop-cache"]
        assert {
            "name": "RANGEFENCE_FRONT",
            "valueFrom": {"secretKeyRef": {"name": "shop-front", "key": "url"}},
        } in sets["shop-cache"]["template"]["spec"]["containers"][0]["env"]

    def test_mistakes_are_refused(self) -> None:
        with pytest.raises(ValueError, match="replica"):
            render(cache={"replica": 5})
        with pytest.raises(ValueError, match="in its Secret"):
            render(postgres={"url": "jdbc:postgresql://db/x?password=y"})
