"""How hard a lane's cores were pressed, which tells a starved job from a broken one."""

from dataclasses import dataclass
from pathlib import Path

SATURATED = 0.95


@dataclass(frozen=True)
class Pressure:
    busy: float  # The share of the cores' time that was in use.
    stolen: float  # The share that the host of a virtual machine gave to others.
    saturated_seconds: int

    def __str__(self) -> str:
        return (
            f"{self.busy:.0%} busy, {self.stolen:.0%} stolen, full for {self.saturated_seconds} s"
        )


@dataclass(frozen=True)
class Ticks:
    total: int
    idle: int
    stolen: int

    @staticmethod
    def of(lane: list[int]) -> "Ticks":
        names = {f"cpu{core}" for core in lane}
        lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        rows = [[int(word) for word in line[1:9]] for line in lines if line[0] in names]
        return Ticks(
            total=sum(sum(row) for row in rows),
            idle=sum(row[3] + row[4] for row in rows),
            stolen=sum(row[7] for row in rows),
        )

    def busy_since(self, earlier: "Ticks") -> float:
        return 1 - (self.idle - earlier.idle) / max(1, self.total - earlier.total)


class Gauge:
    def __init__(self, lane: list[int]) -> None:
        self.lane = lane
        self.first = self.last = Ticks.of(lane)
        self.saturated_seconds = 0

    def sample(self) -> None:
        """To be called once a second."""
        now = Ticks.of(self.lane)
        self.saturated_seconds += now.busy_since(self.last) >= SATURATED
        self.last = now

    def pressure(self) -> Pressure | None:
        if not self.lane:
            return None
        now = Ticks.of(self.lane)
        stolen = (now.stolen - self.first.stolen) / max(1, now.total - self.first.total)
        return Pressure(now.busy_since(self.first), stolen, self.saturated_seconds)
