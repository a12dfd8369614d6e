-- Questions about one wide table of page views, of the kinds that ClickBench asks. It is no result of that benchmark.
-- {rows} is five million for each unit of --scale. Every order is total, so that answers can be compared.
COPY (
  WITH drawn AS (
    SELECT i, (hash(i, 1) % 1000000) / 1e6 AS a, (hash(i, 2) % 1000000) / 1e6 AS b, (hash(i, 3) % 1000000) / 1e6 AS c
    FROM range({rows}) t(i)),
  ranked AS (
    SELECT *, (pow(a, 2) * {rows} / 5)::BIGINT AS person, (pow(b, 6) * {rows} / 4)::BIGINT AS page,
      (pow(c, 4) * {rows} / 15)::BIGINT AS phrase
    FROM drawn)
  SELECT (hash(i) >> 1)::BIGINT AS view_id, (hash(person) >> 1)::BIGINT AS visitor, (pow(b, 3) * 3000)::INTEGER AS site,
    TIMESTAMP '2025-07-01' + to_seconds(i * 2600000 // {rows}) AS seen, seen::DATE AS day,
    (hash(person, 4) % 2000000000)::INTEGER AS address, (pow(a, 3) * 4000)::INTEGER AS region,
    'https://' || ['shop', 'news', 'quotes', 'claims', 'maps'][page % 5 + 1] || page % 997 || '.example.org/'
      || md5(page::VARCHAR)[:8 + page % 24] || '/index.html?id=' || page AS url,
    if(i % 5 = 0, NULL, 'https://www.' || if(page % 53 = 0, 'finder', 'portal') || phrase % 1009 || '.example.com/from/'
      || md5(phrase::VARCHAR)[:20]) AS referrer,
    ['Motor cover', 'Home cover', 'Travel Finder', 'Pet plans'][page % 4 + 1] || ' - offers and prices, page ' || page % 99991 AS title,
    if(i % 8 = 0, 'cheap cover ' || md5(phrase::VARCHAR)[:6 + phrase % 14], NULL) AS search,
    if(i % 8 = 0, hash(i, 5) % 12, 0)::SMALLINT AS engine, if(i % 150 = 0, hash(i, 6) % 18 + 1, 0)::SMALLINT AS advert,
    if(person % 18 = 0, 'model ' || person % 163, NULL) AS phone, [1024, 1366, 1536, 1920, 2560][person % 5 + 1]::SMALLINT AS width,
    (hash(i, 7) % 14 = 0)::SMALLINT AS refresh, (hash(i, 8) % 9)::SMALLINT AS source, (hash(page) >> 1)::BIGINT AS url_hash
  FROM ranked) TO '{folder}/views.parquet';

SELECT count(*) FROM '/views';
SELECT count(*) FROM '/views' WHERE advert <> 0;
SELECT sum(advert), count(*), avg(width) FROM '/views';
SELECT count(DISTINCT visitor) FROM '/views';
SELECT count(DISTINCT search) FROM '/views';
SELECT min(day), max(day) FROM '/views';
SELECT advert, count(*) FROM '/views' WHERE advert <> 0 GROUP BY 1 ORDER BY 2 DESC, 1;
SELECT region, count(DISTINCT visitor) FROM '/views' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT region, sum(advert), count(*), avg(width), count(DISTINCT visitor) FROM '/views' GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10;
SELECT phone, count(DISTINCT visitor) FROM '/views' WHERE phone IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT engine, search, count(*) FROM '/views' WHERE search IS NOT NULL GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
SELECT visitor, count(*) FROM '/views' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT visitor, minute(seen), search, count(*) FROM '/views' GROUP BY ALL ORDER BY 4 DESC, 1, 2, 3 LIMIT 10;
SELECT count(*) FROM '/views' WHERE visitor = 3405691582;
SELECT count(*) FROM '/views' WHERE url LIKE '%claims7%';
SELECT search, min(url), min(title), count(*), count(DISTINCT visitor) FROM '/views'
  WHERE title LIKE '%Finder%' AND url NOT LIKE '%maps%' AND search IS NOT NULL GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 10;
SELECT * FROM '/views' WHERE url LIKE '%claims77%' ORDER BY seen, view_id LIMIT 10;
SELECT search FROM '/views' WHERE search IS NOT NULL ORDER BY seen, search LIMIT 10;
SELECT site, avg(length(url)), count(*) FROM '/views' GROUP BY 1 HAVING count(*) > 5000 ORDER BY 2 DESC, 1 LIMIT 25;
SELECT regexp_extract(referrer, '//(?:www\.)?([^/]+)/', 1), avg(length(referrer)), count(*), min(referrer) FROM '/views'
  WHERE referrer IS NOT NULL GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 25;
SELECT view_id, address, count(*), sum(refresh), avg(width) FROM '/views' GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10;
SELECT url, count(*) FROM '/views' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT title, count(*) FROM '/views' WHERE site = 0 AND day BETWEEN '2025-07-08' AND '2025-07-14' AND refresh = 0
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10 OFFSET 100;
SELECT date_trunc('minute', seen), count(*) FROM '/views' WHERE site < 9 AND day = '2025-07-15' GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 1000;
