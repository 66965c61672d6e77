"""Finds the test classes, and starts each as Maven would: the poms stay the one configuration."""

import os
import re
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

TEST_ANNOTATION = re.compile(r"@(\w*Test|TestFactory|Property|Example)\b")
NOT_RUNNABLE = re.compile(r"^(public )?(abstract class|interface) ", re.MULTILINE)


@dataclass(frozen=True)
class Module:
    folder: Path
    pom: ElementTree.Element

    def test_classes(self) -> list[str]:
        sources = self.folder / "src/test/java"
        return sorted(
            ".".join(file.relative_to(sources).with_suffix("").parts)
            for file in sources.rglob("*.java")
            if is_test(file)
        )

    def is_long(self, test_class: str) -> bool:
        """Whether a plain `mvn verify` leaves it out."""
        patterns = self.pom.findtext("{*}properties/{*}test.long", "").replace(",", " ").split()
        path = test_class.replace(".", "/")
        return any(fnmatchcase(path, each) for each in ["*IT", *patterns])

    def plants_bugs(self, test_class: str) -> bool:
        source = self.folder / "src/test/java" / f"{test_class.replace('.', '/')}.java"
        return "Mutant" in source.read_text()

    def java(self, test_class: str) -> list[str]:
        """The command of a JVM for this test class, up to the main class."""
        plugin = "failsafe" if test_class.endswith("IT") else "surefire"
        settings = f"{{*}}build/{{*}}plugins/*[{{*}}artifactId='maven-{plugin}-plugin']"
        settings += "/{*}configuration"
        properties = [
            f"-D{entry.tag.partition('}')[2]}={entry.text}"
            for entry in self.pom.findall(settings + "/{*}systemPropertyVariables/*")
        ]
        target = self.folder / "target"
        libraries = (target / "test-classpath").read_text().strip()
        # With the command's jar first, a cluster's nodes start as installed ones do, and sooner.
        command = f"{target}/lib/rangefence.jar:" if plugin == "failsafe" else ""
        return [
            os.environ["JAVA_HOME"] + "/bin/java",
            "-ea",
            *self.pom.findtext(settings + "/{*}argLine", "").split(),
            *(each.replace("${surefire.forkNumber}", test_class) for each in properties),
            f"--class-path={command}{target}/test-classes:{target}/classes:{libraries}",
        ]


def is_test(source: Path) -> bool:
    text = source.read_text()
    looks_like_one = source.stem.endswith(("Test", "IT")) or TEST_ANNOTATION.search(text)
    return bool(looks_like_one) and not NOT_RUNNABLE.search(text)


def read(effective_poms: Path) -> list[Module]:
    return [
        Module(Path(pom.findtext("{*}build/{*}directory", "")).parent, pom)
        for pom in ElementTree.parse(effective_poms).findall("{*}project")
    ]
