#!/usr/bin/env python3
"""Mapper: keys each payment by its year of loss, and by how many years later it was paid."""
import csv
import sys

for loss_date, paid_date, paid in csv.reader(sys.stdin):
    year = int(loss_date[:4])
    print(f"{year},{int(paid_date[:4]) - year}\t{paid}")
