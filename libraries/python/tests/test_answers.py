import pytest
from rangefence import Entry, Version

KEPT = Version(str(0b11100 << 58))
FLEETING = Version(str((0b11110 << 58) - 1))


@pytest.mark.parametrize("version", [KEPT, FLEETING])
def test_a_fronted_key_is_true_only_if_it_has_rows(version: Version) -> None:
    assert not Entry(b"[]", version)
    assert Entry(b'[{"n":1}]', version)


def test_a_stored_empty_array_is_a_value() -> None:
    assert Entry(b"[]", Version("4294967297"))
