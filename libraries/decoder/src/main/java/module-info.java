/** Values as objects. Start at {@link dev.rangefence.decoder.Decoder}. */
module dev.rangefence.decoder {
  requires com.github.benmanes.caffeine;
  requires transitive dev.rangefence.client;

  exports dev.rangefence.decoder;
}
