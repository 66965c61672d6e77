"""Does with a chart's manifests what Kubernetes and deploy/roll would, as far as it matters."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from pod import Manifest, Pod, Site

NAMESPACE = "test"


class Namespace:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.pods: dict[str, Pod] = {}
        self.subdomains: dict[str, str] = {}
        self.services: list[Manifest] = []
        self.lock = threading.RLock()
        # Tests that run side by side use the same ports.
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.hosts = itertools.count(1)

    def apply(self, manifests: list[Manifest]) -> None:
        """Returns once all is ready or done. Each set and job goes at its own pace."""
        self.services = [it for it in manifests if it["kind"] == "Service"]
        work = {"StatefulSet": self.roll, "Deployment": self.roll, "Job": self.complete}
        with ThreadPoolExecutor(len(manifests)) as pool:
            tasks = [pool.submit(work[it["kind"]], it) for it in manifests if it["kind"] in work]
        for task in tasks:
            task.result()

    def roll(self, manifest: Manifest) -> None:
        spec = manifest["spec"]
        names = [f"{manifest['metadata']['name']}-{i}" for i in range(spec["replicas"])]
        zones = dict(zip(names, itertools.cycle("abc")))
        for name in names:
            if name not in self.pods:
                self.subdomains[name] = spec.get("serviceName", "")
                self.start(spec["template"], name, zones[name])
                if (
                    manifest["kind"] == "StatefulSet"
                    and spec.get("podManagementPolicy") != "Parallel"
                ):
                    self.await_ready(name)
        for name in names:
            self.await_ready(name)
        for name in reversed(names):
            if self.pods[name].template != spec["template"]:
                self.pods[name].ready = False
                self.publish()
                self.pods[name].stop()
                self.start(spec["template"], name, zones[name])
                self.await_ready(name)

    def complete(self, job: Manifest) -> None:
        for failures in range(job["spec"]["backoffLimit"] + 1):
            pod = self.start(job["spec"]["template"], job["metadata"]["generateName"] + "job", "a")
            if pod.process.wait() == 0:
                return
            time.sleep(min(360, 10 << failures))
        raise AssertionError(pod.log.read_text())

    def start(self, template: Manifest, name: str, zone: str) -> Pod:
        with self.lock:
            self.pods[name] = Pod(
                self.site, template, name, f"{self.subnet}.{next(self.hosts)}", zone
            )
            self.publish()
            return self.pods[name]

    def await_ready(self, name: str) -> None:
        self.pods[name].await_ready()
        self.publish()

    def publish(self) -> None:
        """A service's name has the addresses of its pods, in place of one that leads to them."""
        with self.lock:
            lines = ["127.0.0.1 localhost"]
            for service, pod in itertools.product(self.services, self.pods.values()):
                name, spec = service["metadata"]["name"], service["spec"]
                labels = pod.template.get("metadata", {}).get("labels", {})
                listed = pod.ready or spec.get("publishNotReadyAddresses")
                if listed and spec["selector"].items() <= labels.items():
                    own = f"{pod.name}." if self.subdomains[pod.name] == name else ""
                    lines.append(f"{pod.ip} {own}{name}.{NAMESPACE}.svc")
            draft = self.site.hosts.with_suffix(".new")
            draft.write_text("\n".join(lines) + "\n")
            draft.replace(self.site.hosts)

    def close(self) -> None:
        for pod in self.pods.values():
            pod.process.kill()
            pod.process.wait()
