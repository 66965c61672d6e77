package dev.rangefence.simulation;

import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.mutation.Mutant;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The client lives in someone else's process, where any allocation can fail. Here each one fails in
 * turn. That may fail a call, but no answer is wrong, every call ends, and the client recovers.
 */
class FullHeapTest {
  private static final ClassDesc STORY = ClassDesc.of(FullHeapStory.class.getName());
  private static final Set<String> ALLOCATING =
      Set.of(
          "copyOf",
          "copyOfRange",
          "clone",
          "keep",
          "put",
          "toList",
          "completeExceptionally",
          "execute");

  @ParameterizedTest
  @EnumSource
  void eachAllocationFailsInTurn(FullHeapStory.Shortage shortage) {
    Mutant client =
        Mutant.everywhere(
            "client.reads.Query",
            name ->
                name.startsWith("dev.rangefence.client.")
                    || name.startsWith("dev.rangefence.protocol."),
            FullHeapTest::failBeforeAllocating);

    assertThat(client.failureOf(FullHeapStory.class, shortage.name())).isNull();
  }

  /**
   * With a failed copy passed over and no end to its loan, a read delivers what lies there later.
   */
  @Test
  void aValueThatIsLeftInItsFrameShowsOtherBytes() {
    Mutant client =
        Mutant.everywhere(
            "client.reads.Query",
            Set.of(
                    "dev.rangefence.client.reads.Query",
                    "dev.rangefence.protocol.LentBytes",
                    "dev.rangefence.protocol.AnswerBatch")
                ::contains,
            (code, next) -> {
              if (next instanceof InvokeInstruction call && call.name().equalsString("failBy")) {
                code.athrow();
              } else if (next instanceof FieldInstruction field
                  && field.name().equalsString("loansEnded")
                  && field.opcode() == Opcode.PUTFIELD) {
                code.pop2();
              } else {
                failBeforeAllocating(code, next);
              }
            });

    assertThat(client.failureOf(FullHeapStory.class, "ONCE")).contains("a read was wrong");
  }

  private static void failBeforeAllocating(CodeBuilder code, CodeElement next) {
    if (next instanceof NewObjectInstruction
        || next instanceof NewPrimitiveArrayInstruction
        || next instanceof NewReferenceArrayInstruction
        || next instanceof InvokeDynamicInstruction
        || (next instanceof InvokeInstruction call
            && ALLOCATING.contains(call.name().stringValue()))) {
      code.invokestatic(STORY, "allocate", MTD_void);
    }
    code.with(next);
  }
}
