package dev.rangefence.acceptance;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/**
 * The shape of the system: which package may use which, and where the real world may be touched.
 */
class ArchitectureTest {
  /** Everything that ships. */
  static final JavaClasses SHIPPED =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(where -> !where.contains("-tests.jar"))
          .importPackages("dev.rangefence");

  /** Besides {@code core}. The tools, which start whole clusters, may use anything. */
  private static final Map<String, List<String>> MAY_USE =
      Map.ofEntries(
          entry("core", List.of()),
          entry("net", List.of()),
          entry("protocol", List.of()),
          entry("raft", List.of()),
          entry("store", List.of()),
          entry("client", List.of("net", "protocol")),
          entry("decoder", List.of("client")),
          entry("node", List.of("net")),
          entry("faults", List.of("net")),
          entry("postgres", List.of("store")),
          entry("front", List.of("postgres", "store")),
          entry("control", List.of("protocol", "store")),
          entry("load", List.of("client", "control", "store")),
          entry("placement", List.of("raft", "store")),
          entry("storage", List.of("control", "node", "raft", "store")),
          entry("controller", List.of("control", "node", "placement", "protocol", "raft", "store")),
          entry("cache", List.of("control", "node", "protocol", "store")),
          entry(
              "launcher",
              List.of(
                  "cache",
                  "client",
                  "control",
                  "controller",
                  "front",
                  "gateway",
                  "net",
                  "node",
                  "placement",
                  "postgres",
                  "protocol",
                  "storage",
                  "store")),
          entry("gateway", List.of("client", "net", "node", "protocol")),
          entry(
              "linked", List.of("cache", "client", "control", "net", "node", "protocol", "store")));

  private static final List<String> TOOLS = List.of("cluster", "bench", "verify", "tools", "cli");

  private static final String KEYS = "dev.rangefence.cache.keys";

  /** The rooms of {@link #KEYS}. None may use that package itself, which puts them together. */
  private static final Map<String, List<String>> ROOM_MAY_USE =
      Map.of(
          "flow", List.of(),
          "claims", List.of(),
          "fronted", List.of("flow"),
          "reads", List.of("flow", "fronted"),
          "handover", List.of("flow", "fronted", "reads"),
          "listings", List.of("claims", "flow", "reads"),
          "writes", List.of("claims", "flow", "listings", "reads"));

  /** What the simulation runs. */
  private static final List<String> PROTOCOL_LOGIC =
      List.of(
          "core",
          "protocol",
          "client",
          "store",
          "control",
          "controller",
          "load",
          "placement",
          "storage",
          "cache");

  /** The classes of those modules whose job is the real world: wiring, disks, memory, bugs. */
  private static final Pattern WIRING =
      Pattern.compile(
          ".*\\.(\\w+Node|ClientBuilder|Blocking|SpareThreads|Invariant|NativeBlock|engine\\.Rocks\\w+)(\\$.*)?");

  private static final Pattern REAL_WORLD =
      Pattern.compile(
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*|java\\.time\\.\\w+\\.now\\(.*"
              + "|java\\.lang\\.Thread\\.(<init>|of|sleep|start).*|java\\.lang\\.Math\\.random.*"
              + "|java\\.util\\.concurrent\\.(Executors|ThreadLocalRandom|ForkJoinPool)\\..*"
              + "|java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|delayedExecutor).*"
              + "|java\\.util\\.\\w*Random\\.<init>\\(\\)|java\\.net\\.\\w*Socket.*"
              + "|io\\.netty\\.channel\\..*|dev\\.rangefence\\.net\\..*");

  @Test
  void eachModuleUsesOnlyWhatItMay() {
    assertThat(
            SHIPPED.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(ArchitectureTest::isForbidden)
                .map(Dependency::getDescription))
        .isEmpty();
    assertThat(SHIPPED.stream().map(ArchitectureTest::moduleOf))
        .containsAll(MAY_USE.keySet())
        .containsAll(TOOLS);
  }

  @Test
  void nothingOutsideTheTestingFolderUsesWhatIsInIt() {
    String[] testing = {"..bench..", "..verify..", "dev.rangefence.tools..", "..simulation.."};
    noClasses()
        .that()
        .resideOutsideOfPackages(testing)
        .should()
        .dependOnClassesThat(resideInAnyPackage(testing))
        .check(SHIPPED);
    assertThat(
            SHIPPED.stream()
                .filter(resideInAnyPackage(testing).negate())
                .map(type -> type.getSource().orElseThrow().getUri().toString()))
        .noneMatch(where -> where.matches(".*(/testing/tools/target/|/rangefence-tools-).*"));
  }

  @Test
  void eachRoomOfTheCachesKeysUsesOnlyTheRoomsThatItMay() {
    assertThat(
            SHIPPED.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(ArchitectureTest::entersAForbiddenRoom)
                .map(Dependency::getDescription))
        .isEmpty();
    assertThat(SHIPPED.getPackage(KEYS).getSubpackages())
        .map(JavaPackage::getRelativeName)
        .containsExactlyInAnyOrderElementsOf(ROOM_MAY_USE.keySet());
  }

  private static boolean entersAForbiddenRoom(Dependency dependency) {
    JavaPackage from = dependency.getOriginClass().getPackage();
    JavaPackage to = dependency.getTargetClass().getPackage();
    return from.getName().startsWith(KEYS + ".")
        && to.getName().startsWith(KEYS)
        && !to.getName().equals(from.getName())
        && !ROOM_MAY_USE
            .getOrDefault(from.getRelativeName(), List.of())
            .contains(to.getRelativeName());
  }

  @Test
  void protocolLogicOwnsNoSocketThreadClockOrDice() {
    assertThat(
            SHIPPED.stream()
                .filter(type -> PROTOCOL_LOGIC.contains(moduleOf(type)))
                .filter(type -> !WIRING.matcher(type.getName()).matches())
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(access -> REAL_WORLD.matcher(access.getTarget().getFullName()).matches())
                .map(JavaAccess::getDescription))
        .isEmpty();
  }

  @Test
  void aClientsLinksKnowNothingOfItsReadsAndWrites() {
    noClasses()
        .that()
        .resideInAPackage("dev.rangefence.client.links")
        .should()
        .dependOnClassesThat(resideInAnyPackage("..client.reads", "..client.writes"))
        .check(SHIPPED);
  }

  @Test
  void jraftStaysBehindTheConsensusInterface() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.rangefence.raft.*..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("com.alipay..", "com.google.protobuf.."))
        .check(SHIPPED);
  }

  @Test
  void everyPackageIsNullMarked() {
    assertThat(
            SHIPPED.stream()
                .map(JavaClass::getPackage)
                .filter(each -> !each.isAnnotatedWith(NullMarked.class))
                .map(each -> each.getName())
                .distinct())
        .isEmpty();
  }

  private static boolean isForbidden(Dependency dependency) {
    String from = moduleOf(dependency.getOriginClass());
    String to = moduleOf(dependency.getTargetClass());
    return !List.of("", "core", from).contains(to)
        && !TOOLS.contains(from)
        && !MAY_USE.getOrDefault(from, List.of()).contains(to);
  }

  /** Returns an empty string for a class that is not ours. */
  static String moduleOf(JavaClass type) {
    String[] names = type.getPackageName().split("\\.", -1);
    return type.getPackageName().startsWith("dev.rangefence.") ? names[2] : "";
  }

  @Test
  void applicationsSeeNoBufferOfNettysAndNoWayToChangeAValue() {
    List<String> exported =
        List.of(
            "dev.rangefence.core",
            "dev.rangefence.net",
            "dev.rangefence.client",
            "dev.rangefence.decoder",
            "dev.rangefence.linked");
    assertThat(
            SHIPPED.stream()
                .filter(type ->
                    exported.contains(type.getPackageName())
                        && type.getModifiers().contains(JavaModifier.PUBLIC))
                .flatMap(type -> type.getMethods().stream())
                .filter(method -> method.getModifiers().contains(JavaModifier.PUBLIC))
                .filter(method ->
                    method.getRawReturnType().isEquivalentTo(byte[].class)
                        || method.getAllInvolvedRawTypes().stream()
                            .anyMatch(type -> type.getName().startsWith("io.netty")))
                .map(method -> method.getOwner().getSimpleName() + "." + method.getName()))
        .containsExactlyInAnyOrder("Bytes.toByteArray", "Loops.group");
  }
}
