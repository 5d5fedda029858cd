"""Checks a recorded history against docs/guarantees.md.

Written from docs/formats.md and docs/history-format.md. It shares no code with the Rust crates.
"""
