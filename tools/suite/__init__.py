"""The runner behind bin/test-all."""
