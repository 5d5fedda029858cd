"""The messages of `proto/kiravale/v1`, which `hatch_build.py` generates."""
