# From the repository's root: docker build -f deploy/Dockerfile -t framelog .
# Run it with --volume /dev/shm:/dev/shm, so that the marker which proves the disk outlasts the container.
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p framelog --no-default-features && strip target/release/framelog

FROM debian:bookworm-slim
RUN useradd --uid 10001 framelog && install -d -o framelog /var/lib/framelog
COPY --from=build /source/target/release/framelog /usr/local/bin/framelog
USER 10001
ENV FRAMELOG_DATA_DIRECTORY=/var/lib/framelog FRAMELOG_LISTEN=0.0.0.0:7700 FRAMELOG_LOG_FORMAT=json
VOLUME /var/lib/framelog
EXPOSE 7700/udp 7800/udp 7900/tcp
ENTRYPOINT ["framelog"]
CMD ["serve"]
