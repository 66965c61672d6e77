package dev.rangefence.core.codec;

/** The bytes name a case of a sealed interface that this build does not have. */
public final class UnknownCaseException extends MalformedException {
  UnknownCaseException(String union, int tag) {
    super(union + " has no tag " + tag);
  }
}
