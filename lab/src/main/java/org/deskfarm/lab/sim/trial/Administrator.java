package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.PriorityGrant;
import org.deskfarm.format.wire.Reply;

/**
 * Registers the simulated users, and then grants the first high priority and takes that back, at
 * random.
 */
final class Administrator {
  private static final ByteString KEY = ByteString.copyFrom(new byte[91]);
  private static final long LONGEST_PAUSE_MILLIS = 15_000;

  private final User self;
  private final RandomGenerator random;
  private final BooleanSupplier stopped;

  Administrator(Office office, BooleanSupplier stopped) {
    this.stopped = stopped;
    self = new User(office, new Identity(Identity.Role.ADMIN, "it"));
    random = self.station.loop.random();
    var appoint = AccessRequest.newBuilder().setAppoint(Issuer.newBuilder().setKey(KEY));

    self.station.loop.execute(
        () -> self.change(appoint, _ -> add(User.NAME, _ -> add(Colleague.NAME, _ -> grant()))));
  }

  private void add(String name, Consumer<Reply> done) {
    self.change(
        AccessRequest.newBuilder().setAddUser(AddUser.newBuilder().setName(name).setPublicKey(KEY)),
        done);
  }

  private void grant() {
    if (!stopped.getAsBoolean()) {
      var grant = PriorityGrant.newBuilder().setUser(User.NAME);
      self.change(
          AccessRequest.newBuilder()
              .setGrantPriority(grant.setPriority(random.nextInt(4) == 0 ? 0 : 1)),
          _ -> self.station.loop.after(random.nextLong(LONGEST_PAUSE_MILLIS), this::grant));
    }
  }
}
