# bin/release && docker build -f deploy/Dockerfile -t hushcount:7.0.0 target
FROM eclipse-temurin:25-jre
ADD hushcount.tar.gz /opt/
ENV PATH=/opt/hushcount/bin:$PATH
# The cache that `train` saves makes each start of a node faster.
RUN useradd --system --uid 10001 --user-group hushcount \
 && install -d -o hushcount -m 0700 /var/lib/hushcount \
 && hushcount train
USER 10001
# A connector keeps lost records in its working folder.
WORKDIR /tmp
EXPOSE 7700 7701 7702
ENTRYPOINT ["hushcount"]
