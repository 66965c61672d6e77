import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespace import Namespace
from pod import Site

RANGEFENCE = Path(__file__).parents[2] / "bin/rangefence"


@pytest.fixture
def namespace(tmp_path: Path) -> Iterator[Namespace]:
    """It has the Secrets that the manual says to make."""
    keyring = tmp_path / "keyring"
    hosts = "shop-gateway.test.svc,localhost"
    subprocess.run([RANGEFENCE, "certs", keyring, "--hosts", hosts], check=True)
    secrets = {
        f"shop-{role}": keyring / role for role in ("controller", "storage", "cache", "gateway")
    }
    secrets["shop-admin"] = keyring / "clients/admin"
    images = {"new": RANGEFENCE, "rebuilt": RANGEFENCE}
    if last_release := os.environ.get("LAST_RELEASE"):
        images["old"] = Path(last_release).absolute() / "bin/rangefence"
    with contextlib.closing(Namespace(Site(tmp_path, images, secrets))) as made:
        yield made


@pytest.fixture
def database(namespace: Namespace) -> Iterator[str]:
    """Starts PostgreSQL, makes its Secret, and gives its address."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    user = "postgres" if os.getuid() == 0 else None
    host = f"{namespace.subnet}.254"
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o777)

        def run(program: str, *words: str) -> None:
            subprocess.run(
                [programs / program, "-D", "db", *words], cwd=name, user=user, check=True
            )

        (folder / "secret").mkdir()
        (folder / "secret/password").write_text("pa$$ $(word)")
        namespace.site.secrets["shop-postgres"] = folder / "secret"
        run("initdb", "-U", "shop", "-A", "scram-sha-256", "--pwfile=secret/password", "--no-sync")
        run("pg_ctl", "start", "-l", "log", "-o", f"-h {host} -p 6432 -k ''")
        yield f"jdbc:postgresql://{host}:6432/postgres?user=shop&sslmode=disable"
        run("pg_ctl", "stop", "-m", "immediate")
