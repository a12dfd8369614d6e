"""The steps of bench/desks."""
