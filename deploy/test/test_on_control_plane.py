import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from control_plane import ControlPlane, Release, is_ready, until

PODS = 11


@pytest.fixture(scope="module")
def plane(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ControlPlane]:
    with contextlib.closing(ControlPlane(tmp_path_factory.mktemp("plane"))) as made:
        made.start()
        yield made


@pytest.fixture
def release(plane: ControlPlane) -> Release:
    made = Release(plane)
    made.helm("install", "--set=image=first")
    made.start_pods(PODS)
    return made


def finish(release: Release, roll: subprocess.Popen[str], **least_ready: int) -> None:
    """Starts each new pod, and checks how many of each role are ready meanwhile."""

    def step() -> bool:
        ended = roll.poll() is not None
        for role, least in least_ready.items():
            pods = release.get("pods", role)
            assert sum(map(is_ready, pods.values())) >= least, role
            for name, pod in pods.items():
                if pod["status"]["phase"] == "Pending":
                    release.set_ready(name)
        return ended

    until(step)
    assert roll.returncode == 0, release.output_of_roll()


def images(release: Release, role: str) -> list[str]:
    return [pod["spec"]["containers"][0]["image"] for pod in release.get("pods", role).values()]


@pytest.mark.parametrize("role", ["controller", "storage"])
def test_no_second_node_with_a_disk_is_taken_away(release: Release, role: str) -> None:
    release.set_ready(f"shop-{role}-1", ready=False)
    budget = f"shop-{role}"
    until(lambda: release.get("pdb")[budget]["status"]["currentHealthy"] == 2)

    release.helm("upgrade", "--reuse-values", f"--set={role}.image=next")
    roll = release.roll()
    until(lambda: "1 are up to date" in release.output_of_roll())

    assert images(release, role) == ["first", "next", "first"]
    finish(release, roll, **{role: 2})
    assert images(release, role) == ["next"] * 3


def bind_claims(release: Release) -> None:
    growing = {"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "provisioner": "none"}
    growing |= {"metadata": {"name": "growing"}, "allowVolumeExpansion": True}
    release.call("kubectl", "apply", "-f", "-", text=json.dumps(growing))
    for claim in release.get("pvc"):
        release.patch(f"pvc/{claim}", spec={"storageClassName": "growing"})
        release.patch(f"pvc/{claim}", status={"phase": "Bound"})


def sizes(release: Release) -> list[str]:
    return [it["spec"]["resources"]["requests"]["storage"] for it in release.get("pvc").values()]


def test_a_larger_disk_reaches_every_claim(release: Release) -> None:
    bind_claims(release)

    release.helm("upgrade", "--reuse-values", "--set=storage.disk=200Gi")
    finish(release, release.roll(), storage=3)

    assert sizes(release) == ["10Gi"] * 3 + ["200Gi"] * 3


def test_a_disk_grows_though_its_pod_is_not_ready(release: Release) -> None:
    bind_claims(release)
    make_unready(release, "shop-storage-1")

    release.helm("upgrade", "--reuse-values", "--set=storage.disk=200Gi")
    roll = release.roll()
    until(lambda: "2 are ready" in release.output_of_roll())

    roll.kill()
    assert sizes(release) == ["10Gi"] * 3 + ["200Gi"] * 3


def test_no_claim_shrinks(release: Release) -> None:
    bind_claims(release)
    for pod, size in enumerate(["1Ti", "210G", "220G"]):
        wish = {"resources": {"requests": {"storage": size}}}
        release.patch(f"pvc/data-shop-storage-{pod}", spec=wish)

    release.helm("upgrade", "--reuse-values", "--set=storage.disk=200Gi")
    finish(release, release.roll(), storage=3)

    assert sizes(release)[3:] == ["1Ti", "200Gi", "220G"]


def make_unready(release: Release, *storage_pods: str) -> None:
    for pod in storage_pods:
        release.set_ready(pod, ready=False)
    left = 3 - len(storage_pods)
    until(lambda: release.get("pdb")["shop-storage"]["status"]["currentHealthy"] == left)


def test_of_two_unready_pods_only_one_that_runs_no_node_is_replaced(release: Release) -> None:
    running = {"name": "storage", "image": "first", "imageID": "", "restartCount": 0}
    running |= {"ready": False, "started": True}
    release.patch("pod/shop-storage-2", status={"containerStatuses": [running]})
    make_unready(release, "shop-storage-1", "shop-storage-2")

    release.helm("upgrade", "--reuse-values", "--set=storage.image=next")
    roll = release.roll()
    until(lambda: "1 are ready" in release.output_of_roll())

    pods = release.get("pods", "storage").items()
    left = [name for name, it in pods if it["spec"]["containers"][0]["image"] == "first"]
    assert left == ["shop-storage-0", "shop-storage-2"]
    assert "shop-storage-2 runs, but is not ready" in release.output_of_roll()
    finish(release, roll, storage=1)
    assert images(release, "storage") == ["next"] * 3


@pytest.mark.parametrize("role", ["cache", "gateway"])
def test_a_pod_without_a_disk_is_replaced_though_it_never_ends(release: Release, role: str) -> None:
    """The finalizer stands for the kubelet of a machine that is unreachable."""
    before = release.get("pods", role)
    release.patch(f"pod/{min(before)}", metadata={"finalizers": ["test.example/unreachable"]})

    release.call("kubectl", "delete", "pod", min(before), "--wait=false")

    until(lambda: release.get("pods", role).keys() > before.keys())


def test_the_last_chart_gives_way_and_returns_one_pod_at_a_time(plane: ControlPlane) -> None:
    release = Release(plane)
    last = Path(os.environ["LAST_RELEASE"]) / "deploy/chart"
    release.helm("install", "--set=image=first", chart=last)
    release.start_pods(PODS)

    release.helm("upgrade", "--reuse-values", "--set=image=next")
    finish(release, release.roll(), controller=2, storage=2, cache=2, gateway=1)
    assert images(release, "controller") + images(release, "storage") == ["next"] * 6

    release.call("helm", "rollback", "shop", "1")
    finish(release, release.roll(), controller=2, storage=2, cache=2, gateway=1)
    assert images(release, "controller") + images(release, "storage") == ["first"] * 6

    release.call("helm", "uninstall", "shop")
    assert not release.get("deployments,statefulsets")


def test_a_chart_whose_cache_servers_are_a_stateful_set_is_not_upgraded(release: Release) -> None:
    former = release.get("statefulsets")["shop-storage"]
    former["metadata"] = {"name": "shop-cache"}
    former["spec"]["replicas"] = 0
    release.call("kubectl", "create", "-f", "-", text=json.dumps(former))

    with pytest.raises(ValueError, match="First upgrade to the chart of"):
        release.helm("upgrade", "--reuse-values")
