"""Runs a pod's one container as a process, with a loopback address and folders of its own."""

import os
import re
import ssl
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Manifest = dict[str, Any]

# As the kubelet, which checks no certificate.
TRUSTING = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TRUSTING.check_hostname = False
TRUSTING.verify_mode = ssl.CERT_NONE
PROBES = urllib.request.build_opener(
    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=TRUSTING)
)


@dataclass(frozen=True)
class Site:
    """What pods get from outside."""

    folder: Path
    entry_points: dict[str, Path]  # By image.
    secrets: dict[str, Path]

    @property
    def hosts(self) -> Path:
        return self.folder / "hosts"


class Pod:
    def __init__(self, site: Site, template: Manifest, name: str, ip: str, zone: str) -> None:
        self.site, self.template, self.name, self.ip, self.zone = site, template, name, ip, zone
        [self.container] = template["spec"]["containers"]
        self.log = site.folder / f"{name}.log"
        self.ready = False
        self.mounts = {
            m["mountPath"]: self.volume(m["name"]) for m in self.container["volumeMounts"]
        }
        self.env: dict[str, str] = {}
        for variable in self.container["env"]:
            self.env[variable["name"]] = self.value_of(variable)
        memory = self.container["resources"]["limits"]["memory"].removesuffix("i")
        jvm = f"-XX:MaxRAM={memory} -Djdk.net.hosts.file={site.hosts}"
        jvm += f" -Djava.io.tmpdir={self.mounts['/tmp']}"
        outside = {name: os.environ[name] for name in ("PATH", "JAVA_HOME")}
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                [
                    site.entry_points[self.container["image"]],
                    *map(self.expand, self.container["args"]),
                ],
                env=outside | self.env | {"RANGEFENCE_JAVA_OPTS": jvm},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def volume(self, name: str) -> Path:
        """A volume that the pod does not declare is a claim, which outlives it."""
        declared = next((v for v in self.template["spec"]["volumes"] if v["name"] == name), {})
        folder = self.site.folder / (self.ip if declared else self.name) / name
        (folder if declared else folder / "lost+found").mkdir(parents=True, exist_ok=True)
        if secret := declared.get("secret"):
            for file in self.site.secrets[secret["secretName"]].iterdir():
                file.chmod(secret["defaultMode"])
                (folder / file.name).symlink_to(file)
        return folder

    def value_of(self, variable: Manifest) -> str:
        if "value" in variable:
            return self.expand(variable["value"])
        if secret := variable["valueFrom"].get("secretKeyRef"):
            return (self.site.secrets[secret["name"]] / secret["key"]).read_text()
        return {
            "status.podIP": self.ip,
            "metadata.name": self.name,
            "metadata.labels['topology.kubernetes.io/zone']": self.zone,
        }[variable["valueFrom"]["fieldRef"]["fieldPath"]]

    def expand(self, text: str) -> str:
        text = re.sub("|".join(self.mounts), lambda path: str(self.mounts[path[0]]), text)
        return re.sub(r"\$\$|\$\((\w+)\)", lambda it: self.env[it[1]] if it[1] else "$", text)

    def passes(self, probe: Manifest) -> bool:
        get = probe["httpGet"]
        port = next(p["containerPort"] for p in self.container["ports"] if p["name"] == get["port"])
        url = f"{get['scheme'].lower()}://{self.ip}:{port}{get['path']}"
        try:
            with PROBES.open(url, timeout=probe["timeoutSeconds"]):
                return True
        except OSError:
            return False

    def await_ready(self) -> None:
        self.await_probes("startupProbe", "readinessProbe")
        assert self.passes(self.container["livenessProbe"])
        self.ready = True

    def await_probes(self, *kinds: str) -> None:
        give_up = time.monotonic() + 300
        for kind in kinds:
            while not self.passes(self.container[kind]):
                assert self.process.poll() is None and time.monotonic() < give_up, (
                    self.log.read_text()
                )
                time.sleep(0.2)  # The kubelet may look at any moment.

    def stop(self) -> None:
        self.process.terminate()
        grace = self.template["spec"]["terminationGracePeriodSeconds"]
        assert self.process.wait(grace) == 0, self.log.read_text()
