#!/usr/bin/env python3
"""Reducer: adds up each key's amounts exactly. A key is one or more CSV fields, so the output is CSV."""
import sys
from decimal import Decimal
from itertools import groupby

for key, pairs in groupby((line.rsplit("\t", 1) for line in sys.stdin), lambda pair: pair[0]):
    print(f"{key},{sum(Decimal(amount) for _, amount in pairs)}")
