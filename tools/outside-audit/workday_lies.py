"""Checks the workday's checker, as `lies` does the storm's. Each lie is told to the role that must catch it."""
import random
import re
from typing import Callable

from client import Answer
from lies import Call, Liar, Lie, Words, doctored_get, truth
from office import Office
from rights import SECRET
from roles import Role
from workday import Workday


def doctored_output(command: str, change: Callable[[bytes], bytes]) -> Lie:
    def lie(call: Call, words: Words) -> Answer:
        answer = call(*words)
        if re.match(command, " ".join(words)):
            answer.out = change(answer.out)
        return answer
    return lie


def left_undone(command: str) -> Lie:
    return lambda call, words: call("--version") if re.match(command, " ".join(words)) else call(*words)


def reworded(command: str, old: str, new: str) -> Lie:
    return lambda call, words: call(*(re.sub(old, new, word) if words[0] == command else word for word in words))


def put_refused_though_stored(call: Call, words: Words) -> Answer:
    answer = call(*words)
    if words[0] == "put":
        answer.status, answer.error = 1, "every holder left during the put"
    return answer


def lies_about(day: Workday, office: Office) -> list[tuple[str, Lie, list[Role], str]]:
    """Those that leave the cluster other than the roles believe come after all that would notice."""
    table, queries, rights, backups = day.table, day.queries, day.rights, day.backups
    return [
        ("a sync that stores nothing", left_undone("sync"), [table.correct, table.read], "each day is whole"),
        ("a day in part", doctored_get(table.path, "*/[abc].csv", lambda old: None),
         [table.correct, table.read], "each day is whole"),
        ("a file that is stored half-written", reworded("sync", "^--drop-options$", "--unended"),
         [lambda draw: table.export(draw, {1: 1}, dying=True)], "cut short"),
        ("a wrong figure", doctored_output("sql", lambda old: old[:-1] + b"1\n"), [queries.printed], "SQLite's"),
        ("a doubled row", doctored_output("cat", lambda old: old + old.splitlines(True)[-1]),
         [queries.stored], "SQLite's"),
        ("rows out of order", doctored_output("cat", lambda old: b"".join(reversed(old.splitlines(True)))),
         [queries.stored], "SQLite's"),
        ("a query of an old table", reworded("sql", "-claims'", "-claims@s0'"), [queries.printed], "at the submit"),
        ("a snapshot that follows its folder", reworded("get", "@s[0-9]+$", ""),
         [day.snapshots.finish], "never changes"),
        ("a backup that writes nothing", left_undone("admin backup"), [backups.back_up], "writes a moment"),
        ("a restore of an older moment", reworded("admin", "^[0-9]{6}-.*", min(backups.moments)),
         [lambda draw: backups.finish(draw, earlier=0)], "files are those of its moment"),
        ("a snapshot of an earlier time", reworded("get", "@s[0-9]+$", "@s0"),
         [lambda _: day.snapshots.create()], "when it was made"),
        ("a snapshot that is lost", doctored_output("snapshot list", lambda old: old.replace(b'"s0"', b'"other"')),
         [day.snapshots.finish], "lasts until it is removed"),
        ("a leak to a stranger", doctored_output("cat|head|sql", lambda old: SECRET), [rights.pry], "stranger"),
        ("a leak through an output", doctored_output("cat|sql", lambda old: SECRET), [rights.publish], "as closed as"),
        ("a reader's change", left_undone("rm|put|share|snapshot"), [rights.pry], "changes nothing"),
        ("reads that are not on record", doctored_output("admin reads", lambda old: b"[]"),
         [lambda _: rights.judge_record()], "on record"),
        ("a right that is not given", left_undone("share|unshare|group"), [rights.turn], "shared is not refused"),
        ("a right that is not taken away", left_undone("unshare|group remove"), [rights.turn], "closed is not read"),
        ("a put refused with no PC away", put_refused_though_stored, [day.quota.race], "for want of PCs"),
        ("a refused put that is stored", put_refused_though_stored, [day.quota.race], "unless it is refused"),
        ("a wrong charge", doctored_output("df", lambda old: old.replace(b'"file_bytes": 2', b'"file_bytes": 1')),
         [lambda _: day.quota.judge("quota", day.client)], "the charge is what is stored"),
        ("a quota that is not enforced", truth,
         [lambda _: office.must("user", "quota", day.quota.name, "none"), day.quota.race], "never passed")]


def run(office: Office, draw: random.Random) -> None:
    told: list[Lie] = [truth]
    liar = Liar(office, "workday", lambda call, words: told[-1](call, words))
    day = Workday(liar, draw)
    for role in day.roles:
        role(draw)
    office.check("the checker believes the truth", not liar.violations, liar.violations)
    for name, lie, roles, verdict in lies_about(day, office):
        told.append(lie)
        liar.violations.clear()
        for role in roles:
            role(draw)
        office.check("the checker catches a lie", any(verdict in each for each in liar.violations),
                     f"{name}: {liar.violations}")
