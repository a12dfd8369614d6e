# Staying awake, and the login screen

A PC is lent when nobody touches it, which is exactly when its idle timer runs. Nothing asked it to stay up, so an ordinary
power plan would have taken the slots and the seats half an hour after the staff. This came from reading; no PC was seen to sleep.

## When

| Option | Verdict |
|---|---|
| Whenever the PC is lent | Simplest, but 4,000 PCs would never sleep again |
| While a task runs | A PC between two maps, or one that only gathers pieces or serves input, would go. The timer has long run out, so sleep can follow at once |
| While it has any part in a job, holds a seat or serves objects, and 5 minutes more | Chosen. The 5 minutes bridge a chain of jobs, and are a guess |

Seats count even with no job, because they share one power plan and would sleep together, taking the majority.
A peer that only serves beside its owner holds nothing, so the owner can still suspend. Nothing wakes a PC: the job must
start before the plan's time-out.

## How

- **Linux** takes logind's `sleep` inhibitor. The `idle` one needs no permission and looked like the natural choice, but logind turns its
  idle hint off while one is held, so the peer would have sent itself away. A service has no session, so polkit wants a rule for `sleep`.
  Jobs share the account, and so the right. `systemd-inhibit` would have been one more process, and one more package for the tests.
- **Windows** takes a power request, which unlike `SetThreadExecutionState` carries a reason and belongs to no thread.
- Both are handles, and go with a killed peer. A refusal is logged once, and the work goes on.
- Some desktops try to suspend only once (systemd issue 14812), so such a PC may stay up after it is let go.

## The login screen

SDDM's and LightDM's greeters are sessions that never set the hint, so a logged-off PC was never lent. Now, if the PC's hint is off, the
sessions are listed. The PC is free if there is a greeter, and every other session is idle, closing, or of a class with no person.
Without the need for a greeter, a presentation's idle inhibitor would have been ignored.

All of this has met only a stand-in for logind on a private bus, and Wine, which refuses every power request. The polkit rule and the unit's `OOMPolicy=continue` have not been run.

## The dashboard's certificate

A command renewed as it closed, which a dashboard never does. Any command that lasts 5 s now runs the peers' own renewal loop, so the gateway
has it too. It reads the profile again before writing, since its user may have been given another in the meantime.
