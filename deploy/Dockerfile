# From the folder of the archive: docker build -f deploy/Dockerfile -t rangefence:0.6.0 .
FROM eclipse-temurin:25-jdk
COPY bin /opt/rangefence/bin
COPY conf /opt/rangefence/conf
COPY lib /opt/rangefence/lib
ENV PATH=/opt/rangefence/bin:$PATH

# These archive the classes, which a node cannot do on a read-only file system.
RUN rangefence --help >/dev/null && rangefence cache --help >/dev/null \
    && useradd --uid 10001 --no-create-home --home-dir /tmp rangefence
USER 10001
ENTRYPOINT ["rangefence"]
