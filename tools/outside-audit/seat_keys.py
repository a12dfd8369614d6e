"""The seats' logs are sealed, and their key is changed, in blackouts and under a workday's load."""
import random
import time

from faults import await_recovery, cut_power
from office import Office
from workday import Workday


def run(office: Office, draw: random.Random) -> None:
    day, printed, keys = Workday(office, draw), office.folder / "seat-keys", list[str]()

    def plain_logs() -> list[int]:
        logs = {peer: office.disk(peer) / "seat" / "log" for peer in office.peers}
        return [peer for peer, log in logs.items() if log.exists() and day.table.path[1:].encode() in log.read_bytes()]

    def restart_with(newest: list[str]) -> None:
        printed.write_text("\n".join(newest) + "\n")
        office.start(office.peers)
        await_recovery(office)
        time.sleep(draw.uniform(5, 15))

    def blackout() -> None:
        office.note("fault blackout", f"after {len(keys)} keys")
        cut_power(office, office.peers)

    def change_keys() -> None:
        ask_for_keys(office, f"cat {printed}")
        for _ in range(3):
            blackout()
            office.check("seal: a log shows its names only until there is a key", bool(plain_logs()) != bool(keys),
                         plain_logs())
            keys.insert(0, draw.randbytes(32).hex())
            restart_with(keys[:2])
            blackout()
            restart_with(keys[:1])
    day.run(change_keys)
    day.rights.judge_record()


def ask_for_keys(office: Office, command: str) -> None:
    """A local cluster writes a peer's settings anew at each start, so this one is added just after."""
    script, tuning = office.folder / "with-key", office.farm / "tuning.properties"
    script.write_text(f'echo "seat_key_command = {command}" >>"$1/peer.properties"\nshift\nexec "$@"\n')
    text = tuning.read_text()
    for peer in office.peers:
        text = text.replace(f"\n{peer}.prefix =", f"\n{peer}.prefix = sh {script} {office.disk(peer)}")
    tuning.write_text(text)
