# Seats drifted to the floor with most switches

**Found by** a model, as an operator.

**How it showed.** On three floors, seven seats went from 3, 2 and 2 to 5, 1 and 1 in a minute. That floor went dark, and the office stopped.

**Cause.** A shared switch weighed ten times a shared floor.

**Fix.** A floor now outweighs all switches, and switches of one name on different floors are different. `status` names a floor that has a majority anyway, and `peer join --witness` makes a third place.

**Not built.** Fewer seats, where the other floors have too few desktops to hold a majority of the usual number. Two PCs with a mistyped floor would leave an office of thousands with three seats.

**Tests.** `MajoritiesTest.ofThreeFloorsAnyMayGoDark`, and `PlacesIT` for the witness.
