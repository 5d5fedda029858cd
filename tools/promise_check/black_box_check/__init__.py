"""Runs validators under load and faults, and checks each answer (docs/guarantees.md)."""
