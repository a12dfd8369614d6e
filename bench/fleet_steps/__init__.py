"""The steps of bench/fleet."""
