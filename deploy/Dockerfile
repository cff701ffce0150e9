# From the repository's root: docker build -f deploy/Dockerfile -t framelog .
# Run it with --volume /dev/shm:/dev/shm, so that the marker which proves the disk outlasts the container.
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
# The profile-guided build plays 200 rooms for 20 s, on three cores or more. Under emulation, pass --build-arg PGO=0.
ARG PGO=1
RUN if [ "$PGO" = 1 ]; then rustup component add llvm-tools && lab/build-with-pgo server && cp target/pgo/server/framelog /; \
    else cargo build --release --locked -p framelog --no-default-features && cp target/release/framelog /; fi \
    && strip /framelog

FROM debian:bookworm-slim
RUN useradd --uid 10001 framelog && install -d -o framelog /var/lib/framelog
# The base image has no certificates, without which HTTPS to an object store or a webhook fails.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /framelog /usr/local/bin/framelog
USER 10001
ENV FRAMELOG_DATA_DIRECTORY=/var/lib/framelog FRAMELOG_LISTEN=0.0.0.0:7700 FRAMELOG_LOG_FORMAT=json
VOLUME /var/lib/framelog
EXPOSE 7700/udp 7800/udp 7900/tcp
ENTRYPOINT ["framelog"]
CMD ["serve"]
