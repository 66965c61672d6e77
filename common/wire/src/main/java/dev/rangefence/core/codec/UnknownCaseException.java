package dev.rangefence.core.codec;

/** The bytes are a message of another release, which this build cannot act on. */
public final class UnknownCaseException extends MalformedException {
  public UnknownCaseException(String why) {
    super(why);
  }

  /** For a case of a sealed interface that this build does not have. */
  UnknownCaseException(String union, int tag) {
    super(union + " has no tag " + tag);
  }
}
