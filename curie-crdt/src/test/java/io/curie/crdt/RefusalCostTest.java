package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A refused write leaves its record large, so a bulk can repeat its cost thousands of times. */
final class RefusalCostTest {
  private static final int ELEMENT_COUNT = 100_000;

  @Test
  void writeWithoutContextIsRefusedWithoutDecodingTheRecord() {
    var replica = new Replica(0);
    var path = FieldPath.of("contacts");
    List<Value> elements = LongStream.range(0, ELEMENT_COUNT).<Value>mapToObj(Value::of).toList();
    replica.update(Update.builder().add(path, elements));
    Update.Builder assignment = Update.builder().set(path, Value.from(elements.subList(0, 3)));
    var delete = new Mutation.Delete(Requirement.NONE, Protection.VALUES);

    verifyRefusalAllocation(() -> replica.save(assignment, null));
    verifyRefusalAllocation(() -> replica.write(delete, null));
  }

  private static void verifyRefusalAllocation(Runnable write) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    // The first call also loads classes.
    verifyRefusal(write);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    verifyRefusal(write);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(ELEMENT_COUNT);
  }

  private static void verifyRefusal(Runnable write) {
    assertThat(catchThrowableOfType(CurieException.class, write::run).getCode())
        .isEqualTo(ErrorCode.CONTEXT_REQUIRED);
  }
}
