#!/usr/bin/env python3
"""Mapper: looks up each payment's policy in a table that was shipped with the job."""
import csv
import sys

with open("policies.csv", encoding="utf-8-sig", newline="") as table:
    brokers = {row["policy_id"]: row["broker"] for row in csv.DictReader(table)}

for policy, paid in csv.reader(sys.stdin):
    quoted = brokers[policy].replace('"', '""')
    print(f'"{quoted}"\t{paid}')
