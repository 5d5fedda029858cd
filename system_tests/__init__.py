"""Tests of the built `kiravale` binary with outside tools: curl, Chromium, promtool and dpkg.

`KIRAVALE_EXECUTABLE` names the binary. The default is the debug build.
"""
