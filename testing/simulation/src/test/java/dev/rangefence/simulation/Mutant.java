package dev.rangefence.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.util.function.Consumer;

/**
 * A private copy of all our classes in which one method has another body. That is how bugs are
 * planted: the shipped code has no switch for them.
 */
final class Mutant extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final String type;
  private final String method;
  private final Consumer<CodeBuilder> body;

  Mutant(String type, String method, Consumer<CodeBuilder> body) {
    super(Mutant.class.getClassLoader());
    this.type = "dev.rangefence." + type;
    this.method = method;
    this.body = body;
  }

  /** Runs one seed on the changed classes, and says what it broke, or null. */
  String failureOf(long seed) {
    try {
      loadClass(type);
      return (String)
          loadClass(Simulation.class.getName())
              .getMethod("failureOf", long.class)
              .invoke(null, seed);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot run the mutant", e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("dev.rangefence.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = name.equals(type) ? mutate(in.readAllBytes()) : in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] mutate(byte[] original) throws ClassNotFoundException {
    ClassModel model = ClassFile.of().parse(original);
    if (model.methods().stream().filter(this::isTarget).count() != 1) {
      throw new ClassNotFoundException(type + " needs exactly one method called " + method);
    }
    ClassTransform replace =
        (builder, element) -> {
          if (element instanceof MethodModel m && isTarget(m)) {
            builder.withMethodBody(m.methodName(), m.methodType(), m.flags().flagsMask(), body);
          } else {
            builder.with(element);
          }
        };
    return ClassFile.of().transformClass(model, replace);
  }

  private boolean isTarget(MethodModel candidate) {
    return candidate.methodName().equalsString(method);
  }
}
