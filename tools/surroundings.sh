# shellcheck shell=bash
# Sourced by both launchers. Mends what Java would silently misread.

# Java reads arguments and file names in the locale's encoding. That is ASCII by default, and also
# if any part of the locale isn't installed, of which `locale` only warns.
[[ $(locale charmap 2>&1) == UTF-8 ]] || export LC_ALL=C.UTF-8

# A closed descriptor would go to the first file that Java opens. Input and output are opened the
# wrong way round, so that using them still fails.
{ true 3>&2; } || exec 2>/dev/null
{ true 3<&0; } 2>/dev/null || exec 0>/dev/null
{ true 3>&1; } 2>/dev/null || exec 1</dev/null
