#!/usr/bin/env python3
"""Reducer: the median of all amounts, by a library that was shipped with the job."""
# mypy: disable-error-code="import"
import sys

import numpy

print(numpy.median([float(line) for line in sys.stdin]))
