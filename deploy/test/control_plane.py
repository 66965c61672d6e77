"""Kubernetes's own API server and controllers. With no kubelet, a test says which pods are ready."""

import json
import os
import random
import re
import secrets
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from pod import Manifest

DEPLOY = Path(__file__).parents[1]
CONTROLLERS = "statefulset,deployment,replicaset,disruption,garbagecollector"


def until(condition: Callable[[], object]) -> None:
    give_up = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.2)


def is_ready(pod: Manifest) -> bool:
    return "deletionTimestamp" not in pod["metadata"] and any(
        (it["type"], it["status"]) == ("Ready", "True")
        for it in pod["status"].get("conditions", [])
    )


class ControlPlane:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.programs = Path(os.environ["KUBEBIN"])
        self.env = {
            "HOME": str(folder),
            "KUBECONFIG": str(folder / "kubeconfig"),
            "PATH": f"{self.programs}:{os.environ['PATH']}",
        }
        self.processes: list[subprocess.Popen[str]] = []

    def start(self) -> None:
        host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
        server, etcd, peer = f"https://{host}:6443", f"http://{host}:2379", f"http://{host}:2380"
        self.make_credentials(host, server)
        self.spawn(
            "etcd",
            *f"--unsafe-no-fsync --listen-client-urls={etcd} --advertise-client-urls={etcd}".split(),
            *f"--listen-peer-urls={peer} --initial-advertise-peer-urls={peer}".split(),
            f"--initial-cluster=default={peer}",
        )
        flags = f"""--etcd-servers={etcd} --bind-address={host} --advertise-address={host}
            --endpoint-reconciler-type=none --tls-cert-file=cert --tls-private-key-file=key
            --token-auth-file=tokens --authorization-mode=RBAC --service-account-key-file=key
            --service-account-signing-key-file=key --service-account-issuer={server}
            --service-cluster-ip-range=10.0.0.0/24 --disable-admission-plugins=ServiceAccount"""
        self.spawn("kube-apiserver", *flags.split())
        until(lambda: self.run("kubectl", "get", "namespace/default").returncode == 0)
        flags = "--kubeconfig=kubeconfig --secure-port=0 --leader-elect=false"
        self.spawn("kube-controller-manager", *flags.split(), f"--controllers={CONTROLLERS}")

    def make_credentials(self, host: str, server: str) -> None:
        request = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=test"
        self.run(*request.split(), "-addext", f"subjectAltName=IP:{host}").check_returncode()
        token = secrets.token_hex(16)
        (self.folder / "tokens").write_text(f"{token},admin,admin,system:masters\n")
        for words in (
            f"set-cluster own --server={server} --certificate-authority=cert",
            f"set-credentials own --token={token}",
            "set-context own --cluster=own --user=own",
            "use-context own",
        ):
            self.run("kubectl", "config", *words.split()).check_returncode()

    def spawn(self, *command: str | Path) -> subprocess.Popen[str]:
        with (self.folder / f"{Path(command[0]).name}.log").open("w") as log:
            self.processes.append(
                subprocess.Popen(
                    command, env=self.env, cwd=self.folder, text=True, stdout=log, stderr=log
                )
            )
        return self.processes[-1]

    def run(self, *command: str | Path, text: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            command,
            env=self.env,
            cwd=self.folder,
            input=text,
            text=True,
            capture_output=True,
            check=False,
        )

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


class Release:
    """The release `shop`, in a namespace of its own."""

    def __init__(self, plane: ControlPlane) -> None:
        self.plane = plane
        self.namespace = f"test-{secrets.token_hex(4)}"
        self.call("kubectl", "create", "namespace", self.namespace)

    def call(self, program: str, *words: str | Path, text: str = "") -> str:
        done = self.plane.run(program, "-n", self.namespace, *words, text=text)
        if done.returncode:
            raise ValueError(done.stderr)
        return done.stdout

    def helm(self, verb: str, *flags: str, chart: Path = DEPLOY / "chart") -> None:
        """The control plane may be older than the chart asks for, since no pod needs its zone."""
        copy = shutil.copytree(chart, self.plane.folder / secrets.token_hex(4))
        about = copy / "Chart.yaml"
        about.write_text(re.sub("kubeVersion.*", "", about.read_text()))
        self.call("helm", verb, "shop", copy, *flags)

    def get(self, kind: str, role: str = "") -> dict[str, Manifest]:
        label = "app.kubernetes.io/component" + (role and f"={role}")
        found = json.loads(self.call("kubectl", "get", kind, "-l", label, "-o", "json"))
        return {it["metadata"]["name"]: it for it in found["items"]}

    def patch(self, name: str, **fields: object) -> None:
        flags = ["--subresource=status"] if "status" in fields else []
        self.call("kubectl", "patch", name, "--type=merge", "-p", json.dumps(fields), *flags)

    def set_ready(self, pod: str, *, ready: bool = True) -> None:
        conditions = [{"type": "Ready", "status": str(ready)}]
        self.patch(f"pod/{pod}", status={"phase": "Running", "conditions": conditions})

    def start_pods(self, count: int) -> None:
        until(lambda: len(self.get("pods")) == count)
        for pod in self.get("pods"):
            self.set_ready(pod)

    def roll(self) -> subprocess.Popen[str]:
        return self.plane.spawn(DEPLOY / "roll", self.namespace, "shop")

    def output_of_roll(self) -> str:
        return (self.plane.folder / "roll.log").read_text()
