package org.deskfarm.client.direct;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.junit.jupiter.api.Test;

final class QueryBacklogTest {
  private final AtomicLong now = new AtomicLong();
  private final QueryBacklog backlog = new QueryBacklog(now::get);

  @Test
  void takesAnyBurstButNoMoreWhileThatIsStuck() {
    List<QueryBacklog.Entry> burst = Stream.generate(backlog::enter).limit(1_000).toList();
    now.addAndGet(Duration.ofSeconds(10).toNanos());
    assertThatThrownBy(backlog::enter).isInstanceOf(Refused.class).hasMessageContaining("1000");

    burst.subList(3, burst.size()).forEach(QueryBacklog.Entry::close);
    assertThatCode(backlog::enter).doesNotThrowAnyException();
  }
}
