package dev.rangefence.mutation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of all our classes in which one method is changed. That is how bugs are planted:
 * the shipped code has no switch for them. JRaft is copied too, since it holds on to some of ours.
 */
public final class Mutant extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  /** The one class that is changed, unless it is every method of {@link #everywhere}. */
  private final String type;

  private final String method;
  private Predicate<String> everywhere = _ -> false;
  private final CodeTransform change;
  private @Nullable Mutant second;

  private Mutant(String type, String method, CodeTransform change) {
    super(Mutant.class.getClassLoader());
    this.type = "dev.rangefence." + type;
    this.method = method;
    this.change = change;
  }

  /** Gives the method another body. */
  public Mutant(String type, String method, Consumer<CodeBuilder> body) {
    this(type, method, ((CodeTransform) (_, _) -> {}).andThen(CodeTransform.endHandler(body)));
  }

  /** Keeps the method, but has {@code instead} take the operands of each call of {@code callee}. */
  public static Mutant replacingCalls(
      String type, String method, String callee, Consumer<CodeBuilder> instead) {
    CodeTransform change =
        (code, element) -> {
          if (element instanceof InvokeInstruction call && call.name().equalsString(callee)) {
            instead.accept(code);
          } else {
            code.with(element);
          }
        };
    return new Mutant(type, method, change);
  }

  /** Changes every method of the classes whose names match, such as {@code example}. */
  public static Mutant everywhere(String example, Predicate<String> classes, CodeTransform change) {
    Mutant mutant = new Mutant(example, "", change);
    mutant.everywhere = classes;
    return mutant;
  }

  /** Also makes the other's change, of another class, for a rule that a second one backs up. */
  public Mutant and(Mutant other) {
    second = other;
    return this;
  }

  public static void returnTrue(CodeBuilder code) {
    code.iconst_1().ireturn();
  }

  public static void returnFalse(CodeBuilder code) {
    code.iconst_0().ireturn();
  }

  /**
   * Calls the copy of the static {@code failureOf} in {@code entry}, which takes JDK types only.
   */
  public @Nullable String failureOf(Class<?> entry, Object... arguments) {
    ClassLoader before = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(this);
    try {
      loadClass(type);
      Method run =
          Arrays.stream(loadClass(entry.getName()).getMethods())
              .filter(candidate -> candidate.getName().equals("failureOf"))
              .findAny()
              .orElseThrow();
      return (String) run.invoke(null, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot run the mutant", e);
    } finally {
      Thread.currentThread().setContextClassLoader(before);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("dev.rangefence.") && !name.startsWith("com.alipay.sofa.")) {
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
      byte[] bytes = in.readAllBytes();
      if (everywhere.test(name)) {
        bytes =
            ClassFile.of()
                .transformClass(
                    ClassFile.of().parse(bytes),
                    ClassTransform.transformingMethodBodies(
                        each -> !each.methodName().equalsString("<clinit>"), change));
      } else if (name.equals(type)) {
        bytes = mutate(bytes);
      } else if (second != null && name.equals(second.type)) {
        bytes = second.mutate(bytes);
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] mutate(byte[] original) throws ClassNotFoundException {
    ClassModel model = ClassFile.of().parse(original);
    Predicate<MethodModel> target = candidate -> candidate.methodName().equalsString(method);
    if (model.methods().stream().filter(target).count() != 1) {
      throw new ClassNotFoundException(type + " needs exactly one method called " + method);
    }
    return ClassFile.of()
        .transformClass(model, ClassTransform.transformingMethodBodies(target, change));
  }
}
